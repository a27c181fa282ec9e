# cut-export-passes-for-whole: an export that was cut just before its values imported as a whole backup

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** The import gave exit 0 and no photo.

**Cause.** Nothing before the values said that they follow.

**Fix.** A device that keeps values writes format 9, which must have their section.

**Test.** `TestAFileWithValuesFailsWhereverItIsCut`.

**Cost.** d1b82ab3 cannot import the exports that later builds make of a database with values. A file of format 8 that was cut at just that byte still cannot be told from a whole one.

**An independent try at breaking it.** Five cuts around the section of values; each import failed.

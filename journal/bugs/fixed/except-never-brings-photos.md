# except-never-brings-photos: once a row had come by file without its photo, no `export --except` brought the photo

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** The author's own file had 0 operations and no value.

**Cause.** Holdings said nothing of values.

**Fix.** Holdings list the tags of missing values, and the export gives those that the key may read. `import` warns of what is still missing.

**Test.** `TestAFileBringsTheValuesOfRowsThatCameWithoutThem`.

**Cost.** 19 bytes of holdings for each missing value, up to 184,000. d1b82ab3's API refuses holdings that have the field, and its command ignores it.

**What failed, and wrong guesses.** Whole handles would have shown the exporter those of groups that it may not read.

**An independent try at breaking it.** A file cut short within a photo, then a part; the photo came.

# sqlite-export-converts-any: `export --sqlite` turned text in a STRICT table's ANY column into numbers

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** In a STRICT table with a COUNTER, '007' became 7.

**Cause.** The exported table cannot be STRICT, and elsewhere the type `ANY` has numeric affinity.

**Fix.** Such a column is exported with no type.

**Test.** `TestTheSQLiteExportKeepsTextInAColumnOfAnyType` in rowfiles_test.go, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check tried `ANY` as a key, in lower case, quoted, generated, and with a default and `UNIQUE`. Every value kept its type.

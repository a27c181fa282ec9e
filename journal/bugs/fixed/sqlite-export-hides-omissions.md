# sqlite-export-hides-omissions: `export --sqlite` does not list the values that it lacks, or views that only a replica can read

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** The file had no `tidewatch_omitted`.

**Cause.** Only definitions that SQLite refused were listed, and `CREATE VIEW` resolves nothing.

**Fix.** Each erasable column is listed, and each view that the export's own connection cannot compile.

**Cost.** None.

**Test.** `TestAnExportListsWhatAPlainSQLiteCannotUse` in internal/testing/acceptance/schemas.

**What a later check showed.** A trigger that calls `author()` was not listed. The export now lists each table whose writes SQLite cannot compile.

**An independent try at breaking it.** A delete's trigger and a view of a view that need `author()` were listed; a view's INSTEAD OF trigger was not.

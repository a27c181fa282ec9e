# sqlite-export-renumbers-rows: the export to SQLite changed rowids

**Status:** fixed.

**How it showed.** In the exported database, the rows of a table with no declared key had other rowids, so a view that joins on them was empty.

**Cause.** Only the columns of `SELECT *` were copied, which leave out an implicit rowid.

**Fix.** That column is copied too.

**Test.** `TestTheSQLiteExportKeepsRowIDs` in rowfiles_test.go. Without the fix it fails with "the view has 0 rows in the export". The first
reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran a table with columns called `rowid` and `_rowid_`. Its `oid` is kept.

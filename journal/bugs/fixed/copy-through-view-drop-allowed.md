# copy-through-view-drop-allowed: a table could be dropped by the transaction that had copied it through a view

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. The fix of [copied-table-drop-allowed](copied-table-drop-allowed.md) had left it.

**How it showed.** A transaction filled `jobs` from a view of `tasks`, under new column names, and dropped `tasks`. An offline member's saved row was discarded.

**Cause.** Only the tables that an insert names counted as its sources.

**Fix.** So do the tables under each view that it names (`TablesUnder` in internal/core/schema/original.go).

**Test.** `TestATableThatHasBeenCopiedCannotBeDropped` in copied_tables_test.go.

**Cost.** A transaction that fills a newer table from a view cannot drop any table that the view may read. A migration can.

**Attempts to break it.** An independent check copied through nested views, quoted names and `WITH`, on real processes, and each drop was refused. So is the drop after an insert that only has a column with such a view's name. A copy by a trigger is not noticed: [copy-by-trigger-drop-allowed](copy-by-trigger-drop-allowed.md).

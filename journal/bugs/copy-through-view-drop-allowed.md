# copy-through-view-drop-allowed: a table could be dropped by the transaction that had copied it through a view

**Status:** fixed.

**Found by.** A tester who attacked the fixes to schema changes, on real processes. The fix of [copied-table-drop-allowed](copied-table-drop-allowed.md) had left it.

**How it showed.** A transaction filled `jobs` from a view of `tasks`, under new column names, and dropped `tasks`. An offline member's saved row was discarded.

**Cause.** Only the tables that an insert names counted as its sources.

**Fix.** So do the tables under each view that it names (`TablesUnder` in internal/core/schema/original.go).

**Test.** `TestATableThatHasBeenCopiedCannotBeDropped` in migration_test.go.

**Cost.** A transaction that fills a newer table from a view cannot drop any table that the view may read. A migration can.

**Attempts to break it.** None yet.

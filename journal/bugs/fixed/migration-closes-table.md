# migration-closes-table: dropping a foreign key that has `SET NULL` closed its table on every replica, for 15 s or more with a million rows

**Status:** fixed

**Found by** an independent check of migrations of large tables.

**How it showed.** No replica could read a row of the table by its key, though no row changed.

**Cause.** Such a table was emptied and filled again, since the rows that read NULL would show other values.

**Fix.** Those rows are all suspects, so they are updated in place, and the table keeps the rest. The table is still judged whole if a `UNIQUE` includes the dropped key, if a `UNIQUE` is added later than its column, or after a restart during the rebuild. That is [an open bug](../constraint-change-closes-table.md).

**Test.** `TestDroppingAKeyThatSetsNullVisitsOnlyTheRowsThatReadNull`. On real processes a read of the million rows no longer waited.

**Cost.** None.

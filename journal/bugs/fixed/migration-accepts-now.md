# migration-accepts-now: a migration accepted a row that holds 'now' under a new date function

**Status:** fixed.

**How it showed.** The migration succeeded, and the new column read NULL in that row.

**Cause.** The expression was tried in a plain `SELECT`, where SQLite may read the clock.

**Fix.** It is tried in the strict form, which fails just where the stored one gives NULL: see [json-guard-halts](json-guard-halts.md).

**Test.** `TestAMigrationFailsOnARowThatAsksForTheClock` in fold_test.go. It fails without the fix, as the migration succeeds. The first reproduction now
passes.

**Cost.** None known.

**Attempts to break it.** An independent check found by reading that the rows were not tried if the expression read a column that the same
migration added or renamed. They now are, through `Table.RowsOf`, and `TestAMigrationTriesItsExpressionsOnColumnsThatItAddsOrRenames` holds that.

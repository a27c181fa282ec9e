# migration-misses-groups: a founder who followed some groups could hide or revive the others' rows by a migration

**Status:** fixed.

**How it showed.** A new `UNIQUE` was accepted, and hid every row of the other groups that had a value for it. Dropping it then deleted them. Dropping a foreign
key brought back what its cascades had removed.

**Cause.** The tests for values, and the purge before a drop, read only the rows that the device shows.

**Fix.** `refuseUnseenRows` refuses a change that depends on a partitioned table's rows, unless the device follows every group. That covers a new function that
could fail on a row, too.

**Test.** `TestAMigrationThatDependsOnRowsNeedsEveryGroup` in fold_test.go. It fails without the fix, as the `UNIQUE` is accepted. Both first reproductions now
pass.

**Cost.** Such a migration must be made on a device that follows every group.

**Attempts to break it.** An independent check only read it, and found nothing. `ALTER CHECK` now depends on rows too, and has the same refusal.

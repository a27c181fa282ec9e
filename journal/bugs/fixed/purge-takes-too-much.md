# purge-takes-too-much: dropping a foreign key deleted a row, or cleared a value, that only another constraint was hiding

**Status:** fixed.

**How it showed.** A row's `SET NULL` key had lost its parent, and a thief had hidden the row, by a cascade or by taking its `UNIQUE` value. Dropping that key
deleted the row, so revoking the thief did not bring it back. If the thief had made a second key read NULL, the drop wrote that NULL for good.

**Cause.** The purge asked whether the row broke a dropped constraint, and then made permanent all that any constraint did to it.

**Fix.** It lists what each constraint does to the row. It deletes only if a dropped one hides it, and writes only the cells that a dropped one clears. It
leaves a cell alone that also holds what hides the row, since writing it would claim the value again.

**Test.** `TestDroppingAForeignKeyLeavesAloneWhatOtherConstraintsDo` in migration_test.go. Without the fix, the row or its shelter is missing after the
revocation.

**Cost.** Two `SET NULL` keys that share a cell are still cleared together, as by any write to that cell.

**Attempts to break it.** An independent check had a thief's cascade hide rows that had a counter, a `UNIQUE` value and children of their own.
The founder then dropped another foreign key, its column, the `UNIQUE`, or both constraints in one text. After the revocation every row and value was back, and
two replicas agreed. Partitioned tables and keys that share a cell were not tried.

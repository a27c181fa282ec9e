# copy-by-update-drop-allowed: a table could be dropped by the transaction that had copied it by `UPDATE`, or through a staging table

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [row-copy-drop-allowed](row-copy-drop-allowed.md), on real processes. That fix did not cause it.

**How it showed.** A transaction fills `jobs`, which has other column names than `tasks`, and drops `tasks`. That was allowed, against P76, if the values came by `UPDATE jobs … FROM tasks`. So it was if they passed through a staging table that was older than `tasks`, or was dropped first. A row that an offline device had saved did not show.

**Cause.** Only an insert counted as a copy, and only from the tables that it read itself.

**Fix.** An update's sources are the tables that its `WITH`, `SET` and `FROM` name (`sources` in internal/store/sandbox/plan.go). A copy of a table is also one of all that the transaction has copied into that table (`noteCopies` in internal/store/sandbox/scratch.go).

**Test.** `TestACopyIsFollowedThroughUpdatesAndOlderTables` in copied_tables_test.go.

**Cost.** A transaction that sets a newer table's column from a table cannot also drop that one. The next transaction can, and so can a migration. As before, only a newer table is taken for a copy, so rows may be moved into an older one and their table dropped.

**Attempts to break it.** An independent check copied by `UPDATE` after a rename and through a view, and the drops were refused. A backfill from a temporary table still works. The check goes by words, which gave [copy-check-misreads-names](copy-check-misreads-names.md).

# open-query-misses-returning-rows: a query in an open transaction was answered without the rows that a loosened CHECK brings back

**Status:** fixed.

**Found by.** An independent check, in the cost that the earlier fix's entry admitted.

**How it showed.** After `DROP CHECK` in an open transaction, a `SELECT` left out the rows that the `CHECK` had hidden. Only the commit was refused.

**Cause.** The check of [loosened-check-still-unseen](loosened-check-still-unseen.md) ran only at the commit.

**Fix.** An open transaction also runs it before a statement reads or writes rows under a schema that has lost a filter (`Tx.vet` in internal/node/tx.go). The statement is refused, and the transaction stays open.

**Test.** `TestNothingThatDependsOnRowsFollowsTheirReturn` in checks_test.go.

**Cost.** Such a transaction flushes the tables and scans the hidden rows once more for each schema that it runs statements under.

**Attempts to break it.** An independent check followed the drop with queries of eight forms, a `DELETE ... RETURNING`, a rename, and a rollback to a savepoint and a second drop, on a real process. Each that would miss the row was refused.

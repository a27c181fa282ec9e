# broken-pipeline-commits-half: a broken connection committed half of a libSQL transaction

**Status:** fixed.

**How it showed.** A pipeline held `BEGIN`, an update, a long query, a second update and `COMMIT`. The client went away during the query. Ten cots
left one shelter and never reached the other.

**Cause.** The pipeline went on through its requests after their context had ended. The second update failed while it was compiled, which leaves a
transaction open, and `COMMIT` ran under the transaction's own context. A `BEGIN` that failed for want of room likewise let the statements after it
run, each as a transaction of its own.

**Fix.** A session runs nothing but `ROLLBACK` under a context that has ended. In a pipeline or a cursor, once a statement has failed through no fault
of its own (a timeout, a busy replica, a failed disk), the call's later statements fail too. A cursor whose client has gone closes its stream, as a
pipeline did.

**Test.** `TestABrokenConnectionCommitsNoPartOfATransaction` and `TestTheWritesOfATransactionThatCouldNotBeginAreNotSaved` in
internal/api/hrana/hrana_test.go, and `TestACommitWhoseContextHasEndedSavesNothing` in sqlite_test.go. Without the fix the first finds the row `gym`
saved. The first reproduction now passes.

**Cost.** Independent statements that share a call with one that timed out or was refused as busy must be sent again.

**Attempts to break it.** An independent check read every way in which a request can fail, and ran the one that was no setback. A
`store_sql` that found no room still let half of a transaction commit: see [reader-takes-writers-room](reader-takes-writers-room.md).

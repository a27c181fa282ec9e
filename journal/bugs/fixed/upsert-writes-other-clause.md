# upsert-writes-other-clause: an upsert also wrote the columns of the clause that did not run

**Status:** fixed.

**How it showed.** An upsert had two `ON CONFLICT` clauses, and the first ran. Another device's earlier update of a column that only the second names
was lost.

**Cause.** The columns of all the clauses were put together, and all were taken for written.

**Fix.** Each clause has its own list of columns. An upsert with several is rewritten so that each clause's `WHERE` announces it, in triggers too.

**Test.** `TestAnUpsertWritesOnlyTheClauseThatRan` in intent_test.go. Without the fix both columns are overwritten. The first reproduction now passes.
`TestAConcurrentWriteMergesAsItsSQLSays` in internal/testing/differential compares two devices with SQLite, on random views, triggers and upserts.

**Cost.** None known.

**Attempts to break it.** An independent check only read the rewriting, for the order of its parameters and of its calls, and found
nothing.

# restored-retry-has-no-results: after a restore, a retry is told that its write is saved, but not its results

**Status:** open.

**Found by.** An independent check of backups.

**How it showed.** A client inserted a row with `RETURNING id`, and its answer was lost. After a restore the retry got 200 and the right `op`, but no `results`. A second request had found no row to change, and its retry changed one.

**Cause.** Only the operation outlasts the folder, and its receipt has the request's tag and the count of rows. A request with no operation leaves nothing.

**What was done.** The answer now has `"results_lost": true`, which a program can test. Nothing is written twice.

**What was weighed.** A refusal is worse: every 4xx says that nothing was saved, so a client would write again under a new id. Running the statements again on the operation's past gives other random keys and times. Results in the operation would be a new format, of up to 1 MiB that every replica keeps, and would show a writer's reads to all.

The statements could be run again with the same keys and times, if `random()` were seeded by the device's key and the request's id. That needs writable tables as of the operation's past, which take minutes to build on a long history, and local rowids would still differ. It has not been built.

A restored folder has the same bytes whether or not a request that wrote nothing has run, unless each such request signs an empty operation and spends allowance. A client retries only if it has had no answer, and that first run had no effect. So the client sees what it would have seen if the first try had never arrived.

**Test.** `TestBugARetryAfterARestoreGetsItsFirstResults`, and `TestARetryAfterARestoreWritesNothing` for the field, in internal/testing/acceptance/calls.

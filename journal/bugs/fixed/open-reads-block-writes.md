# open-reads-block-writes: 32 open transactions stopped every write

**Status:** fixed.

**How it showed.** The holder of the read-only token sent `BEGIN` on 32 libSQL streams, and every write on the device got "too many open
transactions". Of 40 honest sessions that each ran `BEGIN IMMEDIATE`, many failed so too.

**Cause.** Every transaction took one of 32 private forks at `BEGIN`, and every write needed one of the same 32.

**Fix.** Transactions that only read, those that may go on to write, and writers each have places of their own. `BEGIN IMMEDIATE` takes its fork only
once it has the write lock.

**Test.** `TestOpenTransactionsKeepNoWriteOut` in sqlite_test.go. Without the fix it fails with "too many open transactions". The first reproduction
now passes.

**Cost.** Up to 66 forks can be open, where 32 could.

**Attempts to break it.** An independent check had the read-only token fill the budget for answers, which made a writer's `COMMIT`
fail: see [reader-takes-writers-room](reader-takes-writers-room.md).

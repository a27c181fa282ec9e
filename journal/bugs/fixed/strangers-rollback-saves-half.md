# strangers-rollback-saves-half: a count of abandoned transactions still let half of one be saved

**Status:** fixed.

**Found by.** An independent check of the fixes to the clients, on real processes.

**How it showed.** Another caller's `ROLLBACK` let a credit be saved without its debit. After `BEGIN`, `SAVEPOINT` and `ROLLBACK`, the pool refused single writes. No release had the count.

**Cause.** The driver guessed whose statement each was.

**Fix.** The count is gone: see [pool-hides-abandoned-transaction](pool-hides-abandoned-transaction.md).

**Test.** `TestACallOnThePoolCannotLeaveATransactionOpen` in sqldriver.

That check's own program ignores the error of its `BEGIN`, so its credit is still saved, as a single write.

**An independent try at breaking it.** Eight sequences with prepared BEGINs, savepoints, failed scripts and an abandoned Conn; none saved part of a transaction.

# idle-reader-never-times-out: a transaction that had not written was never rolled back

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** A libSQL client went away with 32 open, and `BEGIN` and `PRAGMA` failed for five minutes. Also, 66 of 100 concurrent GORM `Create`s failed with "too many open transactions".

**Cause.** The idle timer began with the write lock, but a transaction takes one of 32 forks at `BEGIN`. The 33rd was refused at once.

**Fix.** The timer runs from `BEGIN`. A transaction queues for a fork for up to 5 s.

**Test.** `TestIdleTransactionsThatHaveOnlyReadGiveUpTheirPlaces` and `TestATransactionWaitsForAPlace` in acceptance/calls.

**Cost.** A transaction that only reads is now rolled back after an idle minute, as the documents said.

**An independent try at breaking it.** 32 readers left open by SAVEPOINT, by a cursor, after an error and by a second BEGIN; a new transaction worked after a minute.

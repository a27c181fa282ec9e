# one-call-transaction-is-locked: a libSQL transaction in one call could still fail because of a peer's write

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** `BEGIN; SELECT; UPDATE; COMMIT` failed at the `UPDATE` with "database is locked", if a peer had changed the row and any local client had written. `SAVEPOINT … RELEASE` failed at the `RELEASE`.

**Cause.** A call ran its transaction again only at `COMMIT`, and only if `BEGIN` had opened it.

**Fix.** A first write that comes too late has `Session.Restart` take the write lock, and the earlier statements run again and replace their answers. A `SAVEPOINT` opens a transaction as `BEGIN` does.

**Test.** `TestATransactionInOneCallReadsAgainIfItsFirstWriteComesTooLate` and `TestATransactionInOneCallOutlastsAMemberWhoKeepsWriting` in internal/api/hrana.

**What else was considered.** A script in `database/sql` is still an interactive transaction. It fails with nothing saved, and says to run it again.

**An independent try at breaking it.** Nested and repeated savepoints, ROLLBACK TO and END, while a peer wrote; all twelve saved once, with answers that fitted. Twelve with a failed statement were refused whole, as documented.

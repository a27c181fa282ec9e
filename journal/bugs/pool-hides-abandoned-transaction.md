# pool-hides-abandoned-transaction: half of a transaction that SQL left open on a pool was saved alone

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** With `SetConnMaxLifetime`, `BEGIN` and a debit were rolled back, the credit was saved, and no call failed.

**Cause.** The notice was kept in the connection, and went with it. Another caller could also take the notice in the sender's place, and only one statement got it.

**Fix.** The pool counts its abandoned transactions. Its next statement fails, and so does every write outside a transaction, until each has had its `COMMIT`, which fails, or its `ROLLBACK`. Reads and whole transactions go on.

**Test.** `TestNoPartOfAnAbandonedTransactionIsSavedOnAnyConnection` in sqldriver.

**Cost.** A program that abandons a transaction and never ends it can make no more single writes through that pool. With SQLite it would hold the write lock for as long.

**What else was considered.** One notice for the whole pool would cure the reproduction, but a reader on another goroutine could still take it. The call that leaves the transaction open cannot fail instead: until the connection goes back, a driver cannot tell `DB.Exec` from `Conn.ExecContext`.

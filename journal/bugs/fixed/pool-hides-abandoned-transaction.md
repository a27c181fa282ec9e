# pool-hides-abandoned-transaction: half of a transaction that SQL left open on a pool was saved alone

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** With `SetConnMaxLifetime`, `BEGIN` and a debit were rolled back, the credit was saved, and no call failed.

**Cause.** The notice was kept in the connection, and went with it. Another caller could also take the notice in the sender's place, and only one statement got it.

**Fix.** The call that would leave a transaction open on the pool fails, so its own sender is told. The driver knows such a call by finding no `sql.Conn` or `sql.Tx` among its callers. For a `Conn` that is closed with a transaction open, the notice is kept in the pool.

**Test.** `TestACallOnThePoolCannotLeaveATransactionOpen` and `TestATransactionDoesNotSpanThePool` in sqldriver.

**Cost.** A walk of the stack at each `Prepare`, and when SQL opens a transaction. A program that ignores the error of its `BEGIN` saves its later writes singly, as it would in SQLite.

**Attempts to break it.** The first fix counted abandoned transactions, and refused single writes until each had been sent its `COMMIT` or `ROLLBACK`. An independent check broke that three ways: a stranger's `ROLLBACK` ended the count, a savepoint's script passed for a whole transaction, and a savepoint was counted twice, so the pool stuck. No count can be right while callers cannot be told apart.

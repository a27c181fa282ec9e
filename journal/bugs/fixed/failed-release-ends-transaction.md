# failed-release-ends-transaction: a `RELEASE` that failed ended its transaction, and later writes were saved one by one

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** `SAVEPOINT a` opened a transaction, and `RELEASE a` failed for a deferred foreign key. The next `DELETE` was saved at once, and `ROLLBACK` found no transaction.

**Cause.** The session released the savepoint first, and closed the transaction whether or not the commit could be mended.

**Fix.** The session keeps the savepoints' names, and checks deferred keys before it releases the first.

**Test.** `TestAReleaseThatFailsLeavesItsTransactionOpen`.

**Cost.** None known.

**Attempts to break it.** An independent check tried quoted, repeated, empty and non-ASCII names, a rollback to a savepoint after a failed `RELEASE`, and a migration under one. Each did what it does in SQLite.

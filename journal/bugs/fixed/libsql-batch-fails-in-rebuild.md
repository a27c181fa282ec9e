# libsql-batch-fails-in-rebuild: a libSQL transaction that was sent whole failed when a peer's migration arrived

**Status:** fixed.

**Found by.** An independent check of libSQL's clients.

**How it showed.** A batch's second statement needed a table that was being rebuilt, and failed at once with "database is locked".

**Cause.** Only a transaction's first statement waited for a rebuild.

**Fix.** A transaction that began in the same call lets go of the lock, waits, and runs again. So does a script of `database/sql`.

**Test.** `TestATransactionInOneCallWaitsForARebuild` in internal/testing/acceptance/calls.

**Cost.** None.

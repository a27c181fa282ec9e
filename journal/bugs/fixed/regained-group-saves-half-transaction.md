# regained-group-saves-half-transaction: a transaction that ran while its device was revoked is saved without its `UPDATE`

**Status:** fixed.

**Found by.** An independent check of transactions under revocations, at d1b82ab3.

**How it showed.** 30 of 100 were handed out, and 100 were left.

**Cause.** The commit looked for regained writes only in the rows that the transaction had edited. A statement that matched nothing has no edit.

**Fix.** A commit fails if the device has gained any group since the transaction began. That replaces the search row by row.

**Cost.** Such a transaction has to be run again, even if it never read the group.

**Test.** `TestATransactionIsRefusedIfItWritesOverARowOfAGroupThatIsRegained` in internal/testing/acceptance/rows. Its second case had expected the commit to pass.

**An independent try at breaking it.** A new grant, a grant of `*`, a savepoint, a gain between statements, and a loss and a gain within one transaction; all six were refused whole.

# open-transaction-overwrites-regained-group: a transaction overwrote a row of a group that its device regained while it was open

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, on real processes.

**How it showed.** A device had lost its grant in a group, so those rows read as empty. It began a transaction, was granted the group again, and ran `INSERT … ON CONFLICT DO NOTHING`. That replaced another member's row on every replica, and nobody was told.

**Cause.** `CheckOvertaken` looked only for writes that had arrived, or changed their verdict, since the transaction began. The hidden rows' writes had done neither.

**Fix.** It is also given the groups that the transaction could read. `COMMIT` fails with "database is locked" if a row, a parent or a `UNIQUE` value of the transaction has a live write that was hidden then, and whose group shows now.

**Test.** `TestATransactionIsRefusedIfItWritesOverARowOfAGroupThatIsRegained`.

**Cost.** Such a transaction must be run again. If the followed groups have changed during a transaction, its commit reads the whole history of each row that it writes.

**Attempts to break it.** An independent check tried 16 orders, with a `UNIQUE` value, a parent, a change of key, a grant for `*`, a group that was regained twice, and one that was dropped. No row was overwritten, and an addition to a row that the transaction had read was still saved.

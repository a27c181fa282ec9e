# netting-misses-two-cases: a row that moves onto a deleted key gets that row's additions, and an update is lost if a cascade then removes its row

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, who raced random transactions on real processes, each whole and statement by statement.

**How it showed.** One transaction deletes row 2, moves row 1 onto that key and adds 1,000. Another device's earlier addition of 4 to the deleted row is in the moved one: 1,014 for 1,010.
And one transaction adds 1,000 to a row and deletes its parent. Another device has moved the row, so it survives, with 10 for 1,010.

**Cause.** The writer knew of a row that had left a key, and not of one that had come to it, so it took that for the old row saved back. The fix of [replace-nets-counter-wrongly](replace-nets-counter-wrongly.md) had widened this.
The second case is older. The writer left out all that had been done to a row which a cascade removed, and not only the removal.

**Fix.** For the first case, a row that comes from another key recounts. For the second, the netting was replaced. The writer used to infer one change from a row's first and last states and five flags.
Now each row keeps the changes that separate transactions would have made, and two are joined, or one dropped, only where no concurrent write could tell. A cascade takes a row back to its state before the cascading statement, which may be a trigger's, and that is saved.
A reference that was set before its parent's last insert does not name that insert. No format changes, since an operation could always have several changes to one row.

An earlier fix saved the row's last state, and left out references to keys that were used again. It caused [cascade-saves-trigger-updates](cascade-saves-trigger-updates.md) and [gone-row-adopts-new-parent](gone-row-adopts-new-parent.md), and was undone.
Their tests pass: the first since a cascade's own triggers are taken back, and the second since the delete of a parent that the transaction made is now saved.

Three differences from separate transactions are meant. A child that is put back with its count after a `REPLACE` of its parent keeps other devices' additions, since ORMs save that way.
A `UNIQUE` value that a row held only within the transaction may not be claimed. And a clash over such a value goes to the deeper operation, and one transaction is less deep than several.

**Test.** `TestAnUpdateIsSavedThoughACascadeThenRemovesItsRow`, `TestATriggersUpdateIsSavedThoughItsNextStatementCascadesOverTheRow` and `TestARowThatMovesOntoAKeyGetsNoAdditionsOfTheOldRow` in netting_test.go.
`TestStatementsMeanInOneTransactionWhatTheyDoInSeveral`, in internal/testing/differential, is a seeded search: it races random statements, together and singly, against earlier and later writes, and compares the rows that show and those that are hidden. It fails without the fix, and passes 700 seeds with it.

**Cost.** What used to net to nothing is now saved, so the policies, the rule of one group and the limit of 10,000 changes apply to it, as in separate transactions. That is a write to a row which a later cascade removes,
and the delete of a row that an earlier statement inserted. A row whose counters are written before its delete takes two changes. A counter that is saved back with another value, and then with the first, is recounted.

**Attempts to break it.** An independent check ran 2,400 random transactions on real processes, each whole, with a savepoint that was rolled back, and statement by statement, against earlier and later writes, and none differed. Of 1,500 more with triggers, one did, over a `UNIQUE` value that was held only within the transaction. Some 6,800 long transactions with deferred keys and triggers gave the same rows and refusals as before the fix. A saved change that points at a missing parent can have a commit refused: see [commit-misses-arrived-cascade](commit-misses-arrived-cascade.md).

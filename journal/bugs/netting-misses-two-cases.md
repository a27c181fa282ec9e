# netting-misses-two-cases: a row that moves onto a deleted key gets that row's additions, and an update is lost if a cascade then removes its row

**Status:** open. The first case is fixed. The fix of the second caused worse bugs, and was taken out.

**Found by.** A tester of the fixes to rows, who raced random transactions on real processes, each whole and statement by statement.

**How it showed.** One transaction deletes row 2, moves row 1 onto that key and adds 1,000. Another device's earlier addition of 4 to the deleted row is in the moved one: 1,014 for 1,010.
And one transaction adds 1,000 to a row and deletes its parent. Another device has moved the row, so it survives, with 10 for 1,010.

**Cause.** The writer knew of a row that had left a key, and not of one that had come to it, so it took that for the old row saved back. The fix of [replace-nets-counter-wrongly](replace-nets-counter-wrongly.md) had widened this.
The second case is older. The writer left out all that had been done to a row which a cascade removed, and not only the removal.

**Fix of the first case.** A row that comes from another key recounts.

**What was tried.** For the second case, a fix was built that recorded an update even if a cascade then removed its row. Such updates came first in the operation, so that they took no `UNIQUE` value from a row that shows.
They left out a cell that pointed at a key which the transaction had freed and used again, since that would name the new parent, and bring the row back.

That caused [cascade-saves-trigger-updates](cascade-saves-trigger-updates.md) and [gone-row-adopts-new-parent](gone-row-adopts-new-parent.md). The first takes only one plain `DELETE`.
The old bug loses an update, but only one to a row that the same transaction goes on to remove, and that shows only if a concurrent write or a revocation brings the row back. So the fix was undone.

A repair was reasoned about, and not built. It would take the row as it was before the statement whose cascade removes it, and would have to say what becomes of a reference to a parent that is never saved.

**Test.** `TestARowThatMovesOntoAKeyGetsNoAdditionsOfTheOldRow` in netting_test.go, whose three races fail without the fix of the first case. `TestBugAnUpdateIsLostIfACascadeThenRemovesItsRow` shows the second, and is expected to fail.
Another attempt must also pass the tests of cascades in netting_test.go, which hold what this one broke.

**Cost.** None is known for the first case.

**Attempts to break it.** A tester ran 5,100 random races whole and statement by statement, and tried savepoints, schema changes and interactive transactions; the 11 races that differ did so before. But the fix of the second case also saved what a trigger does during the cascade, which spoiled a surviving row's total and had a plain `DELETE` refused across groups or by a policy, and a saved update could point at a parent that was never saved, whose key then inherited the row.

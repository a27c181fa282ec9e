# netting-misses-two-cases: a row that moves onto a deleted key gets that row's additions, and an update is lost if a cascade then removes its row

**Status:** fixed.

**Found by.** A tester of the fixes to rows, who raced random transactions on real processes, each whole and statement by statement.

**How it showed.** One transaction deletes row 2, moves row 1 onto that key and adds 1,000. Another device's earlier addition of 4 to the deleted row is in the moved one: 1,014 for 1,010.
And one transaction adds 1,000 to a row and deletes its parent. Another device has moved the row, so it survives, with 10 for 1,010.

**Cause.** The writer knew of a row that had left a key, and not of one that had come to it, so it took that for the old row saved back. The fix of [replace-nets-counter-wrongly](replace-nets-counter-wrongly.md) had widened this.
The second case is older. The writer left out all that had been done to a row which a cascade removed, and not only the removal.

**Fix.** A row that comes from another key recounts. An update is recorded even if a cascade then removes its row. Such updates come first in the operation, so that they take no `UNIQUE` value from a row that shows.
They leave out a cell that points at a key which the transaction has freed and used again, since that would name the new parent, and bring the row back.

**Test.** `TestARowThatMovesOntoAKeyGetsNoAdditionsOfTheOldRow` and `TestAnUpdateIsKeptThoughACascadeThenRemovesItsRow` in netting_test.go. Three races of each fail without the fix, and the others hold that such an update does no harm.

**Cost.** Those updates are now changes, so the policies must allow them, as they must in a transaction of their own.

**Attempts to break it.** A tester ran 5,100 random races whole and statement by statement, and tried savepoints, schema changes and interactive transactions; the 11 races that differ did so before. But the fix also saves what a trigger does during the cascade, which spoils a surviving row's total and has a plain `DELETE` refused across groups or by a policy, and a saved update can point at a parent that was never saved, whose key then inherits the row.

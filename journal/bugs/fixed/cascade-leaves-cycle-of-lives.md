# cascade-leaves-cycle-of-lives: rows that a cascade had removed came back in a cycle

**Status:** fixed.

**Found by.** An independent check of clients, on real processes. d1b82ab3 did not have its main case.

**How it showed.** Two devices entered one node of a tree under different parents. The losing parent was later moved under that node, and the top was deleted. Both rows then showed, each under the other, with part of the count (P56, P7).

**Cause.** A life needed no tie if its own parent went too. But that parent went only by way of this very row, and lives in a cycle hold each other up.

**Fix.** Such a life is bound to its row if the lives above it may lead back there. The search takes a row that the transaction has written, or a 257th row, to do so. Under rules 2 the delete is refused, and names the `UPDATE` to make.
To bind every such life was simpler, but rules 2 would then refuse to delete any two parents at once.

**Test.** `TestACascadeLeavesNoCycleOfLives` and `TestUnderRulesTwoOnlyACascadeThatWouldLeaveACycleIsRefused`.

**Cost.** Up to 256 reads for each such life, only in tables whose foreign keys form a cycle.

**An independent try at breaking it.** 2,856 random transactions on 603 trees that two devices had entered, under rules 2 and 3; the saved rows were always those that the transaction had read.

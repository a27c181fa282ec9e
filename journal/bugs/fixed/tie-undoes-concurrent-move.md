# tie-undoes-concurrent-move: deleting an empty parent undid another device's move of a row

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** A phone moved a guest to the clinic. The office deleted the empty gym, and the guest was back in the hall.

**Cause.** The tie that went with the delete had the present time, and set every cell on which the lives differed.

**Fix.** A tie comes just behind the losing value that it replaces, and sets only the cells that would part the lives.

**Test.** `TestATieUndoesNoConcurrentWrite`. `TestOnlyAPersonsWriteBeatsAnother` searches for the whole kind.

**Cost.** See [adjustments](../../adjustments.md).

**An independent try at breaking it.** Concurrent moves, deletes and UNIQUE values in the same stories; with no thief, no tie won a cell of a row that showed. After a revocation a tie's NULL can show.

# second-repair-cancels-witnessed-branch: the second repair of a decider that had forked cancelled witnessed decisions

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Every decision back to the first fork was made again, in another order.

**Cause.** The cut named one kept operation for the key, and the sound decisions lay on two branches.

**Fix.** A cut ends only the doomed operations' grant, and keeps the last good operation of each branch. It is refused if it cancels a witnessed decision all the same, unless forced. See [the rule](../../answers-stand.md).

**Test.** `TestASecondRepairKeepsTheWitnessedWorkOfEachBranch`.

**Cost.** A repair reads the log's index once for each cut.

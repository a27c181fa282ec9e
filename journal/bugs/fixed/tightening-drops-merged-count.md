# tightening-drops-merged-count: a constraint that every row passed took 20 off a count

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** Two devices had entered one shelter, with 0 and with 50 beds. `ALTER CHECK` to `beds > 0` took the count from 23 to 3.

**Cause.** The change was checked against the rows, and the fold judges lives.

**Fix.** Each life that a new filter or `UNIQUE` would hide is tied first, by a sole founder or by the submitter.

**Test.** `TestAConstraintThatEveryRowPassesChangesNoRowOfSeveralLives`. `TestOnlyAPersonsWriteBeatsAnother` searches for the whole kind.

**Cost.** See [adjustments](../../adjustments.md).

**An independent try at breaking it.** Reworded CHECKs in the same stories; no count changed. The new tie keeps a thief's value (tie-launders-thiefs-value).

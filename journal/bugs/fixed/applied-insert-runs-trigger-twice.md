# applied-insert-runs-trigger-twice: applying a barred or stranded insert ran its trigger a second time

**Status:** fixed

**Found by** an independent check of conflicts, on real processes.

**How it showed.** One delivery of 300 left a total of 600, since the original operation had the trigger's addition too.

**Cause.** The settler's copy of a row, and a delete that was made again, were ordinary statements with triggers.

**Fix.** No settlement runs a trigger. See [the decision](../../applying-does-no-more.md).

**Test.** `TestAnAppliedInsertRunsNoTriggerAgain`, and the search `TestApplyingBarredWritesInAnyOrderGivesTheRowsOfNoBar`.

**Cost.** No `RAISE` checks a settlement, and a total that a trigger keeps does not follow values that the settler gives.

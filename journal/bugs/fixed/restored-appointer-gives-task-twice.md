# restored-appointer-gives-task-twice: an appointer that was rolled back handed a term over twice

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Two callers won one task.

**Cause.** The two quorums met only in a device that had forgotten its vote.

**Fix.** The folder records when its owner accepted an old disk. The device has no vote in a term that began before then, as appointer, decider or witness. See [the rule](../../answers-stand.md).

**Test.** `TestAnAppointerThatHasAcceptedAnOldDiskHasNoVote` and `TestADeciderThatHasAcceptedAnOldDiskHasNoVote`.

**Cost.** Until the next term, a handover needs both other devices, or `--force`. A rollback that nobody notices still counts.

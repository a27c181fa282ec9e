# empty-disk-answers-part-of-group: an empty disk answered from a part of a group whose carrier had stalled

**Status:** open. Its fix was undone.

**Found by.** The author of the fix of [empty-disk-answers-part](empty-disk-answers-part.md), who recorded it as a gap.

**How it showed.** A device of the north started with an empty disk. Its hub stalled half way through the north, and a member of the south brought the root. It then answered with half the north's rows, and named the group as unsynced.

**Cause.** The wait of an empty disk ended for all partitions at once, when any peer had been caught up with in any.

**What was tried.** In 03f77013 the gate stayed shut while a followed group was unfilled of which the log held something, or which a carrier had offered. A tester found that this caused two waits without end in plain use:
[new-devices-wait-for-each-other](new-devices-wait-for-each-other.md) and [handed-group-never-fills](handed-group-never-fills.md). Those are worse than an answer that names its group as unsynced, so it was undone. But if two such devices are linked, their answers do not name it: [half-filled-pair-says-synced](half-filled-pair-says-synced.md).
A cure has to tell a peer that has stalled half way from one that has sent all it holds, but cannot vouch for the group. That has not been tried.

**Test.** `TestBugAnEmptyDiskAnswersFromAPartOfAGroup` in bug_filling_test.go is expected to fail, with "it answers with".

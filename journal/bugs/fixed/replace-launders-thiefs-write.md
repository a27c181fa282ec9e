# replace-launders-thiefs-write: after `replace`, a tighter cut left the thief's values in the rows that were handed over, with no sign

**Status:** fixed, as a conflict that a person settles. The rows are as they were until then.

**Found by.** An independent check of the operator's tools.

**How it showed.** A task kept the thief's note, though `recut` listed that update as cancelled.

**Cause.** Where the owner is in the primary key, the handover inserts the row's present values as the inviter's own write.

**Fix.** Every replica lists that insert as `copied` while its row shows something from a write that the handover took for live, and that is cancelled now. To apply the conflict writes the honest values. An independent check found four faults in that, such as [corrected-copy-outlasts-wider-cut](corrected-copy-outlasts-wider-cut.md).
A handover is known by its shape: a delete and an insert in one operation, whose keys differ only in an owner. So this needs no new rules, covers the handovers of earlier builds, and follows a row back through eight of them. It does not matter whose write was cancelled, or how.

| design | why it lost |
| --- | --- |
| The device that tightens the cut writes the honest values | They would outlast a withdrawal, and the revived write would then be in no row and in no conflict. That device may also lack the group |
| The fold takes the new row's values from the old row | It fails as [forwarding](handover-drops-concurrent-edit.md) did: whoever may insert a row could show in it what no policy allowed there |

**Test.** `TestAThiefsValueThatAHandoverHasCopiedIsAConflictUntilItIsCorrected` and the test after it, in internal/testing/acceptance/members. The slow models do not have this kind of conflict.

**Cost.** The fold looks at the verbs of each operation with several changes, and at the keys of one that both deletes and inserts. The honest values come from the old row's writes in order, with no regard to its lives.

**An independent try at breaking it.** Eleven stories; a handover by the released build was listed and corrected. Applying the conflict wiped an offline addition, and outlasted a wider cut; a second cut after a settlement went unlisted; and a fresh row was taken for a copy.

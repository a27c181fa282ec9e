# replace-launders-thiefs-write: after `replace`, a tighter cut leaves the thief's values in the rows that were handed over

**Status:** open.

**Found by.** An independent check of the operator's tools.

**How it showed.** A task kept the thief's note, though `recut` listed that update as cancelled.

**Cause.** Where the owner is in the primary key, the handover inserts the row's present values as the inviter's own write.

**Fix.** None yet. Left to try: list a conflict when a write that a change of key had seen is cancelled later, or have the device that tightens the cut write the corrected values.

**Cost.** None.

**Test.** `TestBugAHandoverMakesAThiefsValueLast`, which is expected to fail, in internal/testing/acceptance/members.

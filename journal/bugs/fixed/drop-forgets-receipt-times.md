# drop-forgets-receipt-times: after a group was dropped and fetched again, revoking by time cancelled work that had been received long before

**Status:** fixed.

**Found by.** An independent check of earlier fixes, on real processes.

**How it showed.** A founder received a member's write, dropped its group, and followed that again. A revocation with a `since` after the write cancelled it, with no warning. The same happened if `ops.latest` was lost and the end of the log zeroed, which a start takes for a torn save.

**Cause.** Three things take operations out of the log, and only a repair kept their times of receipt. A drop did not, and a start threw away the copies in `ops.times` of a save that it took for torn.

**Fix.** A drop adds the group's times to `first-received` before it replaces the log. A start moves there each sound time in `ops.times` that lies beyond the log's known end, since those are written only for operations that were durable.

**Test.** `TestARevocationByTimeKeepsWorkThatWasReceivedBeforeItsGroupWasDropped` in drop_test.go fails without the fix with "the revocation would cancel 2". `TestTheTimesOfASyncThatSeemsTornAreKept` in internal/store/oplog/torn_test.go fails without it on "the first time of receipt".

**Cost.** Each drop reads the log once more, and leaves 48 bytes for each of the group's operations, for good.

**Attempts to break it.** An independent check fetched the dropped group again from a hub that had a thief's fork ahead of the last honest write. The honest writes were kept, but so was the thief's, with no warning, since the cut takes the order of the log for that of first receipt.

# since-after-repair: after a repair, revoking by a time cancelled earlier honest work

**Status:** fixed.

**How it showed.** One operation had come after the given time, and after a repair the dry run cancelled six.

**Cause.** All that lay beyond the damage was received anew, from peers or from the salvage file, which has no times.

**Fix.** A cut adds the old times to the file `first-received`, and a revocation goes by the earlier of the two. An operation whose own frame is lost gets the time of the next sound frame, if the old index names it.

**Test.** `TestARepairKeepsTheTimesThatARevocationGoesBy` in repair_test.go. It fails without the fix because four operations would be cancelled. The first reproduction now passes.

**Cost.** 24 bytes for each operation that was cut, which stay, and which a revocation by time reads through. No time is kept for what the damage has destroyed at the log's very end, or if the disk has room only for the device's own operations. `explain` shows the later time.

**Attempts to break it.** An independent check damaged the last honest write itself, by one bit and by two, in the middle of the log and at its end, and then `first-received`. Each time that write was cancelled in silence: [lost-time-cancels-honest-work](lost-time-cancels-honest-work.md).

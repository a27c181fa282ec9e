# overwritten-notice-is-missed: a writer was not told that its value was replaced, in four cases

**Status:** fixed.

**How it showed.** No `overwritten` line came if the write was in a group and the stream began after it, if the winner had seen a later write of the
device's in the root, if the other device first wrote the same value, or if the winner was cancelled when it came and was revived.

**Cause.** The watch recalled only the device's chain in the root. It took any later operation of the device's as proof that the earlier ones were
seen, which holds only within a partition. It forgot a column at any later write, and it never looked again when a verdict changed.

**Fix.** It recalls the chains of every partition, and trusts a later operation only in the same one. It goes on watching a value, a delete or a
`UNIQUE` value that another device has only repeated. When a verdict changes on a write to a watched row, it reads the log again from the oldest
watched write. That also finds a winner that a cancelled write had hidden, and a revived one that came before the device's own.

**Test.** `TestAStreamThatResumesTellsOfAnOverwrittenWriteInAGroup`, `TestAWinnerWhoHasSeenOnlyALaterWriteInTheRootStillOverwrites` and
`TestAWriterHearsOfAnOverwriteThatComesByWayOfAnother` in overwritten_test.go. Without the fix each finds the line missing. The first reproductions
now pass.

**Cost.** A stream reads a part of the log again when a verdict changes on a row that its device has written, and may then repeat a line.

**Attempts to break it.** An independent check only read it. A thief who flips verdicts on a watched row makes a stream read the log
again, but outside the step's lock, and once for each batch however many flips that covers. So it delays the stream and nothing else. The delay was
not measured.

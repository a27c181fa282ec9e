# slow-reader-misses-revival: a stream that fell behind was never told of an overwrite by a revived write

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [resumed-replay-loses-overwrite](resumed-replay-loses-overwrite.md), on real processes. That fix missed this case, and did not cause it.

**How it showed.** A reader of `/v1/changes` stalled. Meanwhile a delete arrived and was cancelled, the device updated the row, and the revocation was withdrawn. The row was gone. A prompt reader and a replay were told of the overwrite, and the slow reader never was. The rows are right.

**Cause.** `Cursor.aim` looks for revivals only if an operation that was cancelled at its last goal is live at the next. One that is cancelled and revived between two goals shows no difference.

**Fix.** It also looks if the device has written before a turning point that lies between the two goals.

**Test.** `TestASlowReaderHearsOfAnOverwriteByAWriteThatItNeverSawCancelled`.

**Cost.** Each stream for which that holds works out the verdicts at those points.

**Attempts to break it.** It held through an independent check's replays and reconnections. A stalled reader was not tried.

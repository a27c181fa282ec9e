# resumed-replay-loses-overwrite: a replay that was broken off and resumed never told of an overwrite by a revived write

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** A delete was cancelled, the device updated the row, and the revocation was withdrawn at position 10. A replay told of the overwrite only at the log's end, 30, and one that was resumed in between never did. The volunteers' app so lost an unread notice on a reload.

**Cause.** A stream looked at revived writes only on reaching its goal, and one that is resumed after a revival does not know of it. An open stream that read slowly missed the overwrite too, if it had not yet read the device's own write.

**Fix.** A stream works out where in the log each operation was revived, ends its batch there, and tells what that overwrites.

**Test.** `TestAReplayTellsOfAnOverwriteWhereItsWinnerWasRevived` and `TestASlowReaderHearsOfAnOverwriteByARevivedWrite`.

**Cost.** A replay from the start works out the verdicts at each barrier between such a write and the revival. An open stream does so for the new barriers when something has been revived.

**Attempts to break it.** An independent check resumed from nearly every line of twenty random histories of writes, pauses, revocations and withdrawals, with and without groups, and lost no notice, though only six were by revived writes. An open stream can still miss one: [slow-reader-misses-revival](slow-reader-misses-revival.md). In one history it lacked two that a replay told of, where a withdrawal was followed at once by another revocation; that was not pursued.

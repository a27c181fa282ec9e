# resumed-stream-false-overwrite: a resumed stream named a write that never showed as the winner

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** A wrote a cell, C wrote it offline, and the hub, which had seen A's, wrote it last. A's stream was resumed, and then C's write arrived and lost. That stream said "overwritten by C". One that had stayed open said nothing.

**Cause.** A resumed watch read only this device's own operations, so it still watched columns and `UNIQUE` values that others had written since.

**Fix.** What a resumed watch finds against those operations is only a suspicion, and takes nothing from them. On the first one, the log is read again from the oldest watched write, and the stream tells what that finds.

**Test.** `TestAWriterHearsOfNoOverwriteThatNeverShowed`.

**Cost.** One pass over the log since the oldest watched write, at most once for each resumed stream, and only if it meets a conflict. That stream waits meanwhile.

**Attempts to break it.** An independent check resumed from nearly every line of twenty random histories of writes, pauses, revocations and withdrawals, with and without groups. No resumed stream named a write as overwritten that a whole replay did not, but for operations that had arrived in between.

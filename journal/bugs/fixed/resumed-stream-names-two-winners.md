# resumed-stream-names-two-winners: a resumed stream named a revived write that had overwritten nothing

**Status:** fixed.

**Found by.** The author of the earlier fixes to the clients, by reading.

**How it showed.** A delete was cancelled, the device updated the row, a second delete beat that, and the first was revived. A replay from the start named the second. One from just after the update named both.

**Cause.** A resumed stream told at once what revived writes beat, before it had read what came ahead of their revival.

**Fix.** That step is gone. Since [resumed-replay-loses-overwrite](resumed-replay-loses-overwrite.md), every stream looks at a revived write at the place of its revival.

**Test.** `TestAResumedStreamNamesNoRevivedWriteThatCameTooLate`.

**Cost.** None. A stream that has already told of the true winner still repeats that line after the change of status.

**Attempts to break it.** An independent check resumed from each position of sixteen random histories of deletes, updates, revocations and withdrawals, with crashes. No stream named two winners. But one that is resumed just after the revival names a second delete that arrives later, which neither an open stream nor a whole replay does.

# stale-slot-beats-copy: a stale slot of the request ids beat its good copy, and a retry acted again

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** The ring had gone round, and the file `requests` lost a write. The retry of a `DELETE` then removed a later row.

**Cause.** Of two sound slots, the first file's was taken whatever its serial.

**Fix.** The newer is taken.

**Test.** `TestOfTwoSoundCopiesOfASlotTheNewerCounts` in internal/store/replica, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check made alternate sectors of the two copies stale across the turn of the ring, and then each whole copy in turn, with kills between. None of 200 retries acted again.

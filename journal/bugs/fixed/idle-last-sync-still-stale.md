# idle-last-sync-still-stale: an idle replica never saved the time of its last sync

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [last-sync-stale-after-kill](last-sync-stale-after-kill.md), on real processes.

**How it showed.** A replica was synced and idle for 200 s, and was killed. `last_sync_ms` was then the start of the link.

**Cause.** The first fix looked at the time in each step, and an idle replica takes none. Its test did not show that, since it moved the time of the last save while steps were still being taken.

**Fix.** The goroutine that saves the peers also wakes once a minute.

**Test.** `TestTheTimeOfTheLastSyncIsSavedNowAndThen` in internal/node now shortens that minute and only waits. It fails without the timer.

**Cost.** An idle replica wakes once a minute.

**Attempts to break it.** An independent check killed replicas after 130 s of being idle, paused, or without their peer. The idle one was 10 s out, and the others said what they had said before the kill.

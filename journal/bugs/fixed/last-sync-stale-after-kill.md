# last-sync-stale-after-kill: after a kill, `last_sync_ms` went back to when the link had come up

**Status:** fixed.

**Found by.** An independent check that checked a record of clients' requests against the promises, on real processes.

**How it showed.** A replica was synced for 90 s, and was killed. It then said that it had last been synced 90 s earlier.

**Cause.** `peers.json` was written only when the peers or the acknowledgements changed.

**Fix.** It is also written once a minute while the replica is synced. So a kill still sets the time back, by about a minute at most.

**Test.** `TestTheTimeOfTheLastSyncIsSavedNowAndThen` in internal/node, which fails without the fix. In the independent check's script the time now goes back by 29 s in place of 90, which that script still counts as broken.

**Cost.** A synced replica that is idle writes that small file once a minute.

**Attempts to break it.** An independent check killed a replica that had been synced and idle for 200 s, and the time went back by all of that, as before the fix. Nothing wakes an idle replica to write the file (idle-last-sync-still-stale).

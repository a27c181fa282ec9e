# narrowed-sync-trusts-stale-ack: `sync --follow south` said "In sync" to a hub that had lost the only other copy of a write in the north

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** Only a hub had acknowledged a write in the north. It lost its disk, and was restored from a peer that lacked the write. The device's `sync --follow south` ended well, and the hub had no such row.

**Cause.** A group that the device had left was synced only while its writes there had no acknowledgement, however old that was.

**Fix.** That of [leavers-ack-each-other](leavers-ack-each-other.md), which was made meanwhile: a group that was left is handed to any linked follower that lacks something of it, and `sync` waits for that. The independent check's script passes with it.

**Test.** `TestANarrowedDeviceSendsAgainWhatARestoredPeerHadAcknowledged` in linger_test.go, which came with that fix.

**Cost.** None beyond that fix's.

**Attempts to break it.** An independent check restored the hub from its key and from an old copy, and ran `sync` before and after it was ready, with and without `serve`. The hub had the write each time.

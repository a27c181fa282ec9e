# restored-key-waits-for-ever: a device that was restored from its key, or whose log was cut, never answered though its only peer was up

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A hub restarted while one of its two phones was switched off. The other started from its key, fetched everything, and still refused to answer after 11 minutes. The refusal named nobody. A device that joined again with a new ticket sometimes waited likewise, once its inviter was away.

**Cause.** The fixes of [key-only-restore-gives-up](key-only-restore-gives-up.md) and [cut-log-goes-back-synced](cut-log-goes-back-synced.md) made such a device wait until its peer is sure. The hub gives up on an absent peer after ten minutes with one member for company, but counted only a member that had finished waiting. So each waited for the other. Nor did a hub whose links were idle ever look at the time again. And `join` could close the replica just before its wait ended.

**Fix.** A member that misses no peer of its own counts as company, and the hub sets itself a time to review its doubt. So the hub is sure after ten minutes, and the device then answers. One that misses an address or a remembered peer does not count, so both those fixes hold. The refusal names the peer, and says how long it takes. `join` gives a restored key `--wait` to finish.

The ten minutes cannot be had for less without a wrong answer. Take a second run in which the device's last write reached only the phone that is switched off. The device and the hub hold and see the same in both runs, and in the second an answer lacks that write. See [absent-peer-outweighed](absent-peer-outweighed.md).

**Test.** `TestARestoredDeviceAndItsOnlyPeerDoNotWaitForEachOtherForEver` in internal/node fails without the fix with "the phone waits for 1h0m0s". `TestAnIdleReplicaReviewsItsRollCallWhenThatIsDue` holds the timer, whose absence only the independent check's script showed. The race in `join` has no test of its own.

**Cost.** The device still waits for ten minutes, unless the absent phone or another member comes, or its owner gives `--accept-old-disk`. After that it answers even in the second run, as it already did if the hub had any other member for company.

**Attempts to break it.** An independent check ran the first case again, and the device answered rightly after ten minutes. A hub restored from a copy and a phone restored from its key, with no other peer, answered within a second.

# swallowed-link-outlasts-promise: replicas took 41 seconds to converge when a relay swallowed their link's bytes

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** A relay went on acknowledging a link's bytes and passed none on, while new connections through it worked. A write took 41 s to cross, where 30 are promised.

**Cause.** TCP sees nothing wrong with such a link, and the heartbeat ended it only after 35 to 40 s of silence.

**Fix.** An idle link has a beat every 10 s instead of 15, and ends after 20 to 25 s of silence. With real processes the write then crossed in 25.9 s.

**Test.** `TestASilentLinkEndsInTimeForReplicasToConverge` in internal/transport counts the ticks. Without the fix it fails with "is made again after 43s".

**Cost.** Half as many beats again on an idle link. A peer that is paused loses its links after 20 s instead of 35, and must reconnect. If the swallowed link was the only path, about 4 s of the 30 are left for the backlog.

**Attempts to break it.** An independent check swallowed a link one way and both ways at several moments, and writes crossed in 22 to 26 s. But the fix broke links of 2,200 and 2,600 bytes a second: one Noise record of 64 KB takes longer than the silence that is now allowed, so a write of 100 KB that used to cross in under 50 s had not after 150 s and six links.

# spoilt-length-deafens-link: a link that has once lost or changed some bytes stays open and delivers nothing

**Status:** fixed.

**Found by.** An independent check that tried to break the fix for slow-link-taken-for-silent, on real processes. That fix caused it.

**How it showed.** A TCP relay lost the end of one write of 30 KB, or flipped one bit of a record's length, and passed everything on from then on. After four minutes the reader had nothing more from its only peer, was still on the same link, and said `"synced": true`. Writes on both sides every five seconds did not end it. Before that fix the link was made again, and the writes crossed in 24 s. Replicas are promised to converge in 30 s (P8).

**Cause.** The heartbeat took any byte from the socket for a sign of life. Noise does not authenticate a record's length, and finds the damage only when that many bytes have come. So the peer's beats, 20 bytes in 10 s, were taken for the rest of a record of up to 64 KB, which by that rate can last nine hours.

**Fix.** Only authenticated bytes break the silence, on every kind of link, and the count of the socket's bytes is gone. So that a slow link is still heard, a plain connection writes records of one TCP segment, as a multiplexed one already did. The records of one write share a system call. A least rate for part of a record would not have done, since a peer's ordinary frames can exceed any such rate and still take minutes to fill 64 KB.

**Test.** `TestALinkThatHasLostPartOfARecordEnds` in internal/transport. Without the fix it fails with "the link is open and has delivered nothing for 50s". `TestALinkThatDeliversASegmentATickIsNotSilent` holds the earlier fix. On real processes the writes cross in 24 s, and 100 KB still cross a link of 2,600 bytes a second in 40 s.

**Cost.** Large frames take 1.4% more bytes. One link over loopback carries about 500 MB a second of them, where it carried 840. A spoilt link counts as synced for up to 25 s, as a swallowed one does.

**Attempts to break it.** An independent check, on real processes, had a relay lose the end of a write, and flip a bit of a length. The writes crossed on a new link in 24 s each time. A write of 60 KB crossed at 2,600 bytes a second on one link.

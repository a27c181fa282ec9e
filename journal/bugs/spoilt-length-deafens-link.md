# spoilt-length-deafens-link: a link that has once lost or changed some bytes stays open and delivers nothing

**Status:** open.

**Found by.** A tester who tried to break the fix for slow-link-taken-for-silent, on real processes. That fix caused it.

**How it showed.** A TCP relay lost the end of one write of 30 KB, or flipped one bit of a record's length, and passed everything on from then on. After four minutes the reader had nothing more from its only peer, was still on the same link, and said `"synced": true`. Writes on both sides every five seconds did not end it. Before that fix the link was made again, and the writes crossed in 24 s. Replicas are promised to converge in 30 s (P8).

**Cause.** `Link.noteReceived` in internal/transport/link.go takes any byte from the socket for a sign of life. Noise does not authenticate a record's length, and finds the damage only when that many bytes have come. So the peer's beats, 20 bytes in 10 s, are taken for the rest of a record of up to 64 KB, which by that rate can last nine hours.

**What was tried.** Nothing was built. Part of a record could count only while it comes faster than beats and small frames do, or every link could write records of one segment, as multiplexed ones do. The fix was kept: it cured slow links on which a large write never crossed, and this bug needs a path that spoils a TCP stream.

**Test.** `TestBugBeatsKeepOpenALinkThatHasLostPartOfARecord` in internal/transport, which is expected to fail.

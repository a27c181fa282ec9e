# slow-link-taken-for-silent: a link of about 20 kbit/s was closed as silent, so a write of over 64 KB never crossed it

**Status:** fixed.

**Found by.** An independent check that tried to break the fix for swallowed-link-outlasts-promise, on real processes.

**How it showed.** At 2,200 or 2,600 bytes a second, a row of 100 KB had not crossed after 150 s and six links. That fix caused it for rates of about 1.7 to 3.3 KB/s; slower links had failed before.

**Cause.** The heartbeat counted bytes above Noise, which hands over nothing until a whole record of up to 64 KB has come.

**Fix.** Every link writes records that fit in one TCP segment, and a relay passes them on in pieces of that size, since the far end cannot see a record that is still on its way to the relay. The multiplexer's own limit on a blocked write is five minutes instead of ten seconds.

**Test.** `TestALinkThatDeliversASegmentATickIsNotSilent` and `TestAMultiplexedLinkIsHeardAfterAFewSegments` in internal/transport. Without the fix they fail with a wait for "a segment's arrival" and "the frame's beginning did not come". No test has a slow path through a relay.

**Cost.** Relayed and hole-punched links make a write for each 1,280 bytes, so they take more processor time, and about 2% more bytes for each layer of encryption. Their throughput was not measured.

**Attempts to break it.** An independent check sent 100 KB over a direct link of 2,600 bytes a second in 41 s, and through a relay between two NATs at 21 kbit/s in 70 s, where it had not crossed in 130 s before. At 12 kbit/s, 60 KB crossed the relay behind a queue of 4 s, but not behind one of 20 s, which was [long-queue-ends-links](long-queue-ends-links.md). A fast relayed link carried 24 MB in 1.6 s, against 1.5, and caught up within a second after its reader had been stopped for 40 s. But the fix's first form, in which a plain connection counted the bytes read from its socket, caused [spoilt-length-deafens-link](spoilt-length-deafens-link.md).

# long-queue-ends-links: on a slow line with a long queue, links kept ending, and a large write never crossed

**Status:** fixed.

**Found by.** An independent check that tried to break the fix for slow-link-taken-for-silent, on real processes in network namespaces.

**How it showed.** A downlink of 12 kbit/s had a queue of 20 s. A write of 60 KB, which that line carries in about 42 s, had not crossed after 100 s, on a direct link or through a relay. Each link ended about 15 s into the write, and the next began it again (P8).

**Cause.** There were two. The acknowledgements of the reader's own few bytes queued behind the data that it was receiving, so its TCP timeout of 10 s ended a connection that was delivering steadily. And the plain link to a relay was crowded out by the relayed one. Its end cancelled the reservation, which closed the connection to the relay with every link through it.

**Fix.** A connection whose peer's data has come within 5 s has the longer timeout of 60 s, as one to a slow reader has. Multiplexed connections have their timeouts reviewed too, where only plain ones had. A connection to a relay stays open while links go through it.

**Test.** `TestALinkThatIsReceivingDoesNotTimeOutForItsAcknowledgements` and `TestARelayedLinkOutlastsThePlainLinksToItsRelay` in internal/transport, which need root. Without the fix they fail with "b's link timed out while a's data was coming" and "the relayed link has ended too". On real processes the write now crosses directly in 42 s, and through the relay in 50 to 68 s in seven runs of seven.

**Cost.** A path that dies just after it has brought data is given up a few seconds later: a relayed link was back 10 to 18 s after a change of address, against 10 to 16. One that loses only large packets, in one direction, is left to the heartbeat's 25 s. Only Linux has the longer timeout. A queue longer than the heartbeat allows can still end a link: behind one of 30 s, the write took 85 s.

**Attempts to break it.** An independent check cut a busy relayed link in each direction, dropped its large packets, and paused and killed the relay. It was back within 2 s of each, and 11 to 12 s after a change of address. The 60 KB crossed a downlink of 12 kbit/s in 51 s, and such an uplink in 46 s.

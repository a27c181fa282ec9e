# long-partition-is-not-found: the halves of a long partition took hours to find each other

**Status:** fixed.

**How it showed.** On a simulated clock, a replica that had been apart for three days needed 3 to 10 hours to link to the far side again.

**Cause.** A peer counted as lost for an hour. After that only the rotation of links, four times an hour, could find the far side, and hearsay from the near side displaced it from the address book.

**Fix.** The book keeps up to 32 lost members apart from all hearsay, for 30 days, and dials one every 20 seconds in turn (internal/transport/peering/missing.go). When it is full it thins the most crowded age, so later losses do not flush earlier ones. The list is saved in `peers.json`, and a known peer that cannot be reached after a restart joins it. It draws no random numbers.

**Test.** `TestPartitionThatHealsAfterDaysIsFound` in internal/transport/peering/peering_test.go. It fails without the fix with "no link across after ten minutes". `TestLaterLossesDoNotFlushEarlierOnes` and `TestALostPeerIsLookedForAfterARestart` hold the rest. There was no earlier reproduction but the figures.

**Cost.** A replica that has lost peers for good makes up to three failing dials a minute, for each kind of peer.

**Attempts to break it.** An independent check ran 12 more seeds, in which half of the near side's linked peers also go for good every four hours. Each found the far side within ten minutes. That is the policy alone, on a simulated clock.

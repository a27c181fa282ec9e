# sole-source-holds-gate: a member that is the only source of something can keep a starting replica from answering

**Status:** fixed.

**How it showed.** In a test of the gate, a liar delivered 25 back-dated operations a second, and the replica was still catching up after an hour. The liar was its only peer, or
the only carrier of one of its groups, or had shown the device's own signature on an operation that nobody else had. It lasts as long as the liar's allowance, or until
another member vouches for that part. `stale` reads are answered throughout.

**Cause.** An honest peer with a long backlog on a slow line sends just the same, and nothing tells back-dated operations from old ones.

**The first fix** was only in part: see [held-gate](held-gate.md). The wait is no longer silent, or beyond the owner's reach. After a minute the refusal and the status name the peer that is still delivering. With `--accept-old-disk` the replica then answers, with `"synced": false`, unless that peer has proved that it has a write of this device's.

**Why no fix seemed possible.** Take two replicas with the same folder. The first is a snapshot of a whole disk, which nothing marks as a copy. Its original went on to save, show and acknowledge 100,000 writes of one member, who is now its only peer and sends them again at 25 a second. The second was merely switched off, and that member is a liar who signs the very same operations as it sends them. Both get the same bytes at the same times, since a signature does not show when it was made. The first has an old disk, and must not answer before it has caught up, which takes over an hour. The second is asked to answer within two minutes. No rule does both, and to answer from an old disk is the worse fault. With a proved write the disk is old for certain, and the first write would fork the key.

**Fix.** The two replicas do not get the same bytes any more. The snapshot's original left [signed notes of its progress](../../the-floor.md#notes-of-progress) with that member, who hands the latest back, and no liar can make one for the replica that was only switched off. So an ordinary start ends within five seconds, whatever peers deliver or claim.
One of the three cases is no ordinary start, and still waits: a member shows the device's own signature on a write that the folder lacks, and holds the write back. That proves the disk old, and a write would fork the key. The refusal names the member, and the wait ends when that member is revoked or the owner gives `--accept-old-disk`.

**Test.** `TestAStartEndsOnceEveryPeerHasAnsweredAndWithinFiveSeconds` in internal/node/waits_test.go has the first two cases. `TestAnOrdinaryRestartAnswersWhileItsOnlyPeerIsStillDelivering` and `TestADiskThatWasRolledBackCatchesUpThoughItHasNotWrittenSince` in internal/testing/acceptance/catchup/rollback_test.go have the two replicas.

**Cost.** A disk that was rolled back unnoticed answers after five seconds if no holder of a later note has linked by then.

**Attempts to break it.** An independent check read the old argument, and found no way round it. A limit in time, or in operations, fails the honest backlog that is just beyond it. Nothing was run but its tests.

**Under [the one rule](../../one-rule-for-old-disks.md)** the two waits that are left stay. The device's own signature is proof, and no member's bare word. And a folder that has met no whole follower has no ground for answering without what it has been told of. Any command can now end either wait, and so go on to revoke the member.

# copy-goes-by-waiting-relay: a restored phone goes by a relay that was restored too, and still waits

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A phone and its hub, which was not its superior, were both restored. The hub waited for a peer that had the phone's write. A stale member linked, and the phone said that it was synced without that write.

**Cause.** A keeper that is no superior counts as asked once it has given all that it has, even if it says that it waits.

**What was tried.** The first form of [the one rule](../../one-rule-for-old-disks.md) believed every keeper in that. One member's bare word could then stop a restored founder: [waiting-member-holds-restored-founder](waiting-member-holds-restored-founder.md).

**Fix.** A keeper that waits, and misses a peer, has not been asked. That ends when it misses nobody, or when every member has been heard, since it can then get nothing back. The second clause keeps the older bug's story fixed.

**Test.** `TestACopyDoesNotGoByARelayThatWaitsItself` in internal/testing/acceptance/catchup.

**Cost.** While some member is away, a lying keeper can prolong a restore until the owner's word. It could do that already by staying away, and it can still stop no replica that answers.
To make its word a doubt was rejected: the phone would have answered without its write, and forked its key.

**An independent try at breaking it.** Restored the hub and its phones together in those rounds; each came back with its writes. Behind an emptied hub that waits for an unused key, the restored phones wait too.

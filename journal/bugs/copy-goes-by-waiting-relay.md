# copy-goes-by-waiting-relay: a restored phone goes by a relay that was restored too, and still waits

**Status:** open.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A phone and its hub, which was not its superior, were both restored. The hub waited for a peer that had the phone's write. A stale member linked, and the phone said that it was synced without that write.

**Cause.** A keeper that is no superior counts as asked once it has given all that it has, even if it says that it waits.

**What was tried.** The first form of [the one rule](../one-rule-for-old-disks.md) believed every keeper in that. One member's bare word could then stop a restored founder: [waiting-member-holds-restored-founder](waiting-member-holds-restored-founder.md).

**What is left to try.** Make such a keeper's waiting a doubt, which ends when the keeper is whole. The phone would still answer, but would not say that it is synced.

**Test.** `TestBugACopyGoesByARelayThatWaitsItself` in internal/testing/acceptance/catchup/bugs_test.go.

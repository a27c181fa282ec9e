# restored-hub-goes-by-first-caller: a restored device does not wait for a peer of which its folder has no trace

**Status:** open.

**Found by.** An independent try at breaking [the one rule](../one-rule-for-old-disks.md), on real processes.

**How it showed.** A hub that phones dial was restored from its key and an export. A stale phone called first, and the hub answered without a write that only another phone had. So does a copy from before that phone first linked. d1b82ab3 does the same.

**Cause.** An old folder asks the peers that it remembers and the addresses that it is given. An empty one remembers none.

**What is left to try.** None of these has been built. Put the keepers in exports, which covers all but the peers met since. Or ask every live member, which is exact, but has nearly every restore wait for its owner, since some key is always unused or switched off. Or ask the members whom the device has itself enrolled, which covers a hub, but ends its answers for the groups that are whole.

**Test.** `TestBugARestoredHubGoesByItsFirstCaller` in internal/testing/acceptance/catchup/bugs_test.go.

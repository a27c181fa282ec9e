# restored-hub-goes-by-first-caller: a restored device does not wait for a peer of which its folder has no trace

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** A hub that phones dial was restored from its key and an export. A stale phone called first, and the hub answered without a write that only another phone had. So does a copy from before that phone first linked. d1b82ab3 does the same.

**Cause.** An old folder asks the peers that it remembers and the addresses that it is given. An empty one remembers none.

**Fix.** A device signs its list of keepers and leaves it with every peer, who hands it back when a link opens. A folder that has lost its own list, and is given no address, asks every member. [Keepers at the peers](../../keepers-at-the-peers.md) has the options.

**Test.** `TestARestoredHubDoesNotGoByItsFirstCaller`, `TestACopyWaitsForAKeeperOfWhichOnlyAPeerHasItsWord` and `TestAnEmptiedHubThatIsGivenNoAddressAsksEveryMember` in internal/testing/acceptance/catchup.

**Cost.** A device that is restored from its key now waits for its past peers, as a copy does. With no address it also waits for keys that were never used.

**What remains.** A peer of which nobody within reach has a trace: [untraced-keeper-goes-unasked](untraced-keeper-goes-unasked.md).

**An independent try at breaking it.** 41 rounds that restored or emptied one to three of five devices and restarted them in random order, and restores beside peers of the released build; no own write was missing and no key forked. A keeper that ran with --follow counted as asked too soon (narrowed-keeper-counts-as-asked), a reinstated one was not asked (reinstated-keeper-goes-unasked), and 64 revoked peers left a copy waiting (revoked-peers-overflow-keepers).

# absent-peer-outweighed: a copy can answer without a later write of its own that only an absent peer has

**Status:** fixed.

**How it showed.** A phone wrote while only its hub was linked. It was then restored from an earlier copy, which knew that it was one, while the hub was away. Two other members vouched, and after ten seconds it answered without that write. A write of its own would then fork its key. The lost write itself is safe on the hub. A node with an old disk is promised to catch up before it answers (P16).

**Cause.** A copy gives up on a peer that it remembers once two other members have vouched. Those may be two keys of one liar. It never waits for a peer that it first met after the copy was made.

**The first fix** was in part: see [given-up-peer-vouches](given-up-peer-vouches.md). Two stricter rules were built, the second of which waited ten minutes for an absent peer. The outside check failed both times, since its restored replicas waited for keys that had gone for good. Until the absent peer is back, an owner who doubts the copy can give the device a new key.

**Why no fix seemed possible.** Take two runs that start from the same copy, with the same members linked. In the first, the original went on to write, and only one peer got that, which is now away. In the second, the original wrote nothing more, and that peer has gone for good. The copy sees the same in both. In the first it must wait for as long as that peer is away. In the second it must not wait for ever, or any one member could stop every restore by leaving. Any time limit fails the first. And if that peer was first met after the copy was made, the copy has no trace of it, so it could never answer at all.

A later review looked for a stricter rule, and built none. To wait for every peer that has acknowledged something would pass the test below, but that is the wait without end of [two-restored-wait-for-ever](two-restored-wait-for-ever.md), whose story differs only in what the absent member holds.

**Under [the floor](../../the-floor.md).** The argument stands. Notes of progress do not help, since only the absent peer has the later note. To wait without end for an absent peer that is a superior would pass the test below, whose hub is the founder. It was not built: founders' laptops are away for weeks, and every restored device that had once linked to one would wait. The floor's search meets the case in about one story in 200. The fork loses nothing.

**Fix.** The argument shows only that a copy cannot be both right and always available. Under [the one rule](../../one-rule-for-old-disks.md) a copy waits for every peer that it has ever synced with, and for every address that it is given. Only a revocation or the owner excuses one.
A peer of which the folder has no trace is [restored-hub-goes-by-first-caller](restored-hub-goes-by-first-caller.md).

**Test.** `TestACopyWaitsForEveryPeerThatHasEverKeptItsWrites` in internal/testing/acceptance/catchup. Its story is that of the former test, which had asked for the fork.

**Cost.** A restored hub will usually need its owner's word, since some phone will have gone.

**An independent try at breaking it.** 150 restores, wipes, flipped bits and kills, two at a time among five replicas, with 11,879 reads; none lacked an own write, no key forked and every wait ended. A hub restored from an export still went by its first caller, and one waiting member could hold a restored founder.

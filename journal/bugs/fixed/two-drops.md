# two-drops: a writer and the peer that acknowledged its write both dropped the group, and the write was gone

**Status:** fixed.

**How it showed.** Both drops succeeded, in either order, and until the second `acked_by` named a peer that had deleted the write.

**Cause.** A drop looked only at the device's own writes, and trusted acknowledgements of any age, which a drop takes back.

**Fix.** A drop asks its linked peers, with the new messages `Confirm` and `Confirmed`, whether they follow the group and have fsynced its heads here, and the device's own leftovers. A peer that only lingers in the group says no, so no two can drop on each other's word. The last look at the heads and the node's stop happen under one lock, so nothing is saved and acknowledged between them. Old acknowledgements play no part.

**Test.** `TestTwoDropsDoNotDeleteEveryCopyOfAWrite` and `TestAGroupIsDroppedOnlyOnceAPeerHasOthersWritesToo` in drop_test.go. They fail without the fix because the last drop succeeds. The first reproduction with real processes now passes. The one in Go skips itself, as it does when its first drop, which is made off the network, is refused.

**Cost.** Two new messages. A drop needs the network, and a refusal takes 5 s. `tidewatch drop` without `serve` now connects to the peers. A peer that lies in its answer can still make a device drop the last copy of another's write. Others' cancelled operations with no live descendant are not asked about.

**Attempts to break it.** An independent check read the four messages for their bounds, and sent `Confirmed` and `Lost` unasked, which closes the link. The test fails if a device that only lingers may confirm. A false confirmation [could lose an own write](drop-trusts-a-liar.md), which is fixed. [`acked_by` still names a peer that has dropped the group](acked-by-outlasts-drop.md). A drop with over 1,024 heads was only read.

# stale-member-ends-unnamed-repair: a member who is out of date ends the repair of a hub that has lost its index too

**Status:** fixed.

**Found by.** It is what is left of an independent check's [stale-member-ends-hub-repair](stale-member-ends-hub-repair.md).

**How it showed.** A hub loses the last rows of a group, and its index does not name them, as after a crash. It then meets a member who has been off since before those. The repair ends, and a newcomer answers without the rows. On real processes a kill before the damage was enough, and a revocation then cancelled 43 rows with no warning.

**Cause.** The hub knows only the first bytes of the lost ids, so it cannot tell a live operation that the member lacks from a cancelled one that no peer offers.

**What was tried before the fix.** To wait for those operations all the same was built, and mended this. But a repair then never ended if one of them was cancelled, even beside a peer that had everything: [unnamed-leftover-holds-repair](unnamed-leftover-holds-repair.md).
A message that asks for an operation by the beginning of its id might mend both. There was no time to build that.

**Fix.** Each save records the log's heads in the folder's journal, so a cut always names what it has lost. Those ids are missing entries of [the floor](../../the-floor.md), and the hub states them to the newcomer.

**Test.** `TestAStaleMemberDoesNotEndTheRepairOfAHubThatHasLostItsIndex` in internal/testing/acceptance/catchup/lost_index_test.go. It failed before the fix.

**An independent try at breaking it.** Index and tables removed with the damage, and a kill after meeting the stale member; the repair went on waiting.

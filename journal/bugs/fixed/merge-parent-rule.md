# merge-parent-rule: nobody could write in a group, since the first merge broke the parent rule

**Status:** fixed.

**How it showed.** A coordinator left five marked branches of a puppet among 1,100 heads. Every write in the group failed with "its parent ... has more than 4 branches in its past".

**Cause.** A marked head is exempt from the parent rule only if the marking barrier is in the operation's past. The heads were merged in the log's order, so the first merge lacked the root's.

**Fix.** The root's heads are merged first. A proposal that must leave heads out leaves out those of chains with five branches.

**Test.** `TestMergesKeepTheParentRule` and `TestAProposalThatLeavesOutHeadsKeepsTheParentRule` in internal/core/ledger/write_test.go. Each fails without the fix with the message above. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read it, undid it to see its test fail, and found no fault in the order of the merges. The search for an exempting mark had no budget, which is fixed as [mark-search-unbounded](mark-search-unbounded.md). Another ran five marked branches among 1,015, 1,022 and 2,100 heads of the group, alone and with 1,100 heads of the root that came before or after the marks, each after a restart. A lead's write, a founder's write and a proposal were all valid, and each write left the group one head.

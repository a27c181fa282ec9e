# two-settlers-misorder-stranded-recount: two settlers who were apart got a wrong count from a stranded recount

**Status:** fixed

**Found by** an independent check of the fix of [applied-barred-recount-erases-later-additions](applied-barred-recount-erases-later-additions.md), which caused it. No release had it.

**How it showed.** One device applied a stranded +900. Another, unaware, applied the later recount to 50, and every replica showed 950.

**Cause.** The recount was placed just behind its new row's insert, and was moved later only for the applications that its device had.

**Fix.** Such a recount is refused while an earlier write to its counter is still listed. Once the second settler has applied that write too, it counts once, at the earlier of the two places, and the recount follows both. If that settler dismisses the write instead, the recount [is refused too](dismissed-count-lands-on-recount.md).

**Test.** `TestTwoSettlersKeepAStrandedRecountAfterTheEarlierCounts`. The case that first showed the bug now stops at the refusal.

**Cost.** Stranded counts of one row must be settled in the order of the list.

# long-history-fakes-cause: a thief who wrote to a row 256 times still made honest deliveries of 500 and 20 show as 20

**Status:** fixed.

**How it showed.** An independent check attacked the fix of [cancelled-write-loses-delivery](cancelled-write-loses-delivery.md) at the bounds of the writer's search. A volunteer planted an item at a shelter that had once been closed, and wrote to it 300 times.
Two honest devices then entered that item apart, before or after the revocation, and the later insert ended the earlier for good. 300 cancelled generations brought back [retypers-end-one-another](retypers-end-one-another.md) in the same way.

**Cause.** The writer read a row's last 256 writes, whoever had made them and whatever their verdicts. When there were that many, it assumed honest ones among the rest.

**Fix.** It reads the whole history to find who has live writes to the row, and does so only for a row with a broken reference. In each slot, cancelled writes no longer count toward the bound on live ones.
A thief could still fill that bound while it was live, until generations were replaced: see [retyped-row-inherits](retyped-row-inherits.md) and [live-thief-parts-retypers](live-thief-parts-retypers.md).
From reading, a coordinator's thief can also still pass for honest company, with five keys or 256 planted children.
The fix of [thiefs-company-fakes-cause](thiefs-company-fakes-cause.md) has since replaced this one, and the test stays.

**Test.** `TestAThiefsManyWritesToARowChangeNoCause` in theft_test.go. All three cases fail without the fix with `got [["water" 20]], want [["water" 520]]`.

**Cost.** Entering a row again reads what a thief wrote to it. That took 0.15 s after 100,000 cancelled writes, on a loaded machine.

**Attempts to break it.** An independent check had a thief sign 1 or 600 additions to the old stock, deletes of it, or replacements of its shelter, and revoked it before or after two honest devices entered that stock apart.
The number never changed the outcome. All gave 520 but the deletes that were still live, of which one is enough: that is [live-thief-parts-retypers](live-thief-parts-retypers.md).
Five keys and 256 planted children were run too, and both lose honest work, which was [thiefs-company-fakes-cause](thiefs-company-fakes-cause.md). Restarts and groups were not tried.

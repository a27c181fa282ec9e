# dismissed-count-lands-on-recount: a stranded count that one device dismissed and another applied landed on top of a later recount

**Status:** fixed.

**Found by** the work on [two-settlers-misorder-stranded-recount](two-settlers-misorder-stranded-recount.md), which left this case.

**How it showed.** A member added 900 and then recounted to 50, and both writes were stranded. One device applied the 900. Another, unaware, dismissed the 900 and applied the recount. Both replicas then showed 950, though either decision alone gives 50.

**Cause.** An applied recount is placed after only those applications that its device has. The dismissal let the recount go ahead, and the other device's application outlasts a dismissal that has not seen it.

**Fix.** A stranded recount is refused while an earlier count of its counter stands dismissed. To apply both gives the same count, and the refusal for a count that is still listed now says so.

These were reasoned about, and lost. A recount that is placed a millisecond later would erase the unseen additions of a device with a slow clock. Applying the dismissed count again, with an amount of 0, could take another settler's application out of its row. Having the fold leave the earlier count out needs a new rules number.

**Test.** `TestAStrandedRecountIsRefusedAfterAnEarlierCountWasDismissed` in internal/testing/acceptance/rows.

**Cost.** Someone who has dismissed the earlier count must write the recount with SQL, and dismiss its conflict.

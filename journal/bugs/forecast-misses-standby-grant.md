# forecast-misses-standby-grant: a forecast calls writes cancelled that stay live

**Status:** open.

**Found by.** Seed 5013 of `TestRandomHistoriesWithHeirs`: see [heirs](../heirs.md). It failed in 2 runs of 10, so the seed does not decide the whole run. That is not explained.

**How it shows.** Two barred writes were foreseen as cancelled, and were live once the operation was staged. The tables end rightly, but a speculation on such a forecast is partly wasted.

**Cause.** The operation is a founder's grant that opens a fifth branch. No proof can suspend the founders' grant, so the grants that the operation makes are live, and excuse two barred writes. `Foresee` assumes only barriers and marks, and never a new grant.
A fix would have the authority's state assume grants too, and has not been tried. The seed failed in 16 runs of 65, and the 30 seeds that CI runs in none of 210.

**Test.** `TestBugAForecastHeedsWhatAStandbyGrantExcuses` is expected to fail.

# forecast-misses-standby-grant: a forecast calls writes cancelled that stay live

**Status:** open.

**Found by.** Seed 5013 of `TestRandomHistoriesWithHeirs`: see [heirs](../heirs.md). It failed in 2 runs of 10, so the seed does not decide the whole run. That is not explained.

**How it shows.** Two barred writes were foreseen as cancelled, and were live once the operation was staged. The tables end rightly, but a speculation on such a forecast is partly wasted.

**Cause,** by reading. The operation makes standby grants and opens a fifth branch, and `Foresee` leaves out what such a grant excuses. No fix has been tried.

**Test.** `TestBugAForecastHeedsWhatAStandbyGrantExcuses` is expected to fail.

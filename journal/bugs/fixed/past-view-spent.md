# past-view-spent: a past view's `spent` counted later operations

**Status:** fixed.

**How it showed.** One past view gave a greater `tidewatch_grants.spent` after each later write.

**Cause.** The authority's accounts sum the whole log, and a past view rewinds only the barriers.

**Fix.** A past view takes off what the operations outside it have cost, on both counters, or sums its own if they are fewer. It does so at the first query that asks.

**Test.** `TestAPastViewCountsOnlyItsOwnSpending`, in internal/testing/acceptance/members.

# use-query-spins-after-timeout: `useQuery` runs a query that is too slow again and again, with too little rest

**Status:** fixed.

**Found by.** The author of the fix of [slow-live-queries-spin](slow-live-queries-spin.md), and confirmed by an independent check on real processes. The retry came with the fix of [field-app-dead-query](field-app-dead-query.md), and so caused it.

**How it showed.** A page kept one query mounted that needed over 10 s. The replica spent a whole core on it for a minute, and 0.6 of one from then on. P51 promises a fifth, which a slow query that answered kept to.

**Cause.** The replica's rest belongs to a subscription, and a `timeout` ends that. The hook opens a new one after 50 ms at first, and after 10 s at most, however long the query ran.

**Fix.** After a failure the hook rests for four times as long as the try took, as the replica does after an answer.

**Test.** `TestUseQueryRestsAQueryThatHasTimedOut`, in e2e/field.

**Cost.** A query that has timed out is tried again 40 s later, even if it spent that time waiting for its `after`.

**Attempts to break it.** An independent check kept the first case mounted in a browser for 150 s. The replica used 0.20 to 0.22 of a core throughout. No other case was tried.

# slow-live-queries-spin: of many live queries that were too slow, some ran again without end

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** Of 20 live queries that each needed over 10 s, eight ended with `timeout`. The rest neither answered nor failed, held every turn, and kept a trivial query waiting for 8 s.

**Cause.** The fix of [live-query-dies-on-pause](live-query-dies-on-pause.md) ran a query again if it had waited for its turn at all. With enough of them, each had always waited.

**Fix.** A live query's time starts with its turn, and it is refused if it uses that up. Only the wait is repeated.

**Test.** `TestLiveQueriesThatAreTooSlowAllFail`.

**Cost.** Each such query has its whole 10 s, so the 20 take 31 s to fail, where they took 14 s before either fix. A live query may hold its snapshot for 20 s. `useQuery` still subscribes again after a failure, at most 10 s later, so a page that keeps such queries mounted keeps the replica busy.

**Attempts to break it.** An independent check opened 36 endless live queries, some of a past view, and gave up a third of them early. The rest timed out within 34 s, and a cheap one survived, though its update took 30 s. The hook's retries are [use-query-spins-after-timeout](use-query-spins-after-timeout.md).

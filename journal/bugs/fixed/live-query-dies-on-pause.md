# live-query-dies-on-pause: a live query ended for good if its replica was suspended while it ran

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** A replica was stopped for 11 s while a query of some milliseconds was running. The subscription ended with `timeout`.

**Cause.** A query's 10 s were a deadline, which a suspension uses up. So did a wait behind other queries.

**Fix.** A query's time limit, and that for building a past view, is ten timers in a row, of which a suspension can use up only one. A live query's time starts only with its turn, since [slow-live-queries-spin](slow-live-queries-spin.md). Both are in the replica, so they hold for every client.

**Test.** "a live query outlasts a suspension of its replica that is longer than a statement may take", in clients/typescript/test/client.test.ts, and `TestALiveQueryOutlastsAWaitForOtherQueries`.

**Cost.** A live query that is too slow in itself is refused only once it has had a whole turn.

**Attempts to break it.** An independent check stopped a replica three times for 11 s under ten live queries, half of them of past views, and all answered. But of 17 or more that are each too slow in themselves only eight were refused, and the rest ran again without end or rest, so that other queries waited 8 s; the fix caused that.

# first-pull-waits: a large rejoin over a lossy link often shows its first operation after more than five round trips

**Status:** open.

**Found by.** The outside check of the promises, with the lab's `rejoin`.

**How it showed.** The bar is 5 round trips of 100 ms, from the link to the first new operation that shows (P11). The committed result is 5.1, and a busy machine gave 5.6.
Eight runs of `tidewatch-lab bench rejoin --history 200000` on a busy machine, with the seeds 1 to 5 and a build that traced its messages, gave 4.4, 4.8, 5.0, 5.3, 5.6, 8.7, 8.9 and 9.7. The number does not grow with the depth of the DAG.

**Cause.** Every trace had three exchanges: `Locate`, `Open` and `Pull`. Saving and showing took 5 to 35 ms. The rest was the connection's.
The list starts up to 516 entries before the first that is lacking, and its first step sends fewer than 400. The rest of the first window, which is 22 KB, follows 20 ms later. A cold connection takes about 85 ms for that,
and the first pull and its answer queue behind it, one in each direction. At 2% loss, about half of all meetings lose one of those packets too. Two of the runs of over eight round trips stalled for 200 to 450 ms at a time, as a timeout of TCP's does.
The simulator, which saves nothing, takes 3.8 round trips without loss. With loss its median was 3.8, and 2 meetings of 15 took over 5.

**What was tried.** No fix has been built. One would list only a thousand entries until the reader has answered, and send answers ahead of entries. But a guess may be 5,000 entries early, and
a rejoin would then take a round trip more. No change can keep every meeting within the bar, since one timeout is two round trips.

**Test.** `TestBugARejoinsFirstOperationWaitsBehindAWindowOfEntries` in internal/sync/engine/bug_first_pull_waits_test.go is expected to fail. It holds the cause, since the time itself varies with the losses.

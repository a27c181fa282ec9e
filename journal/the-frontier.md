# The frontier: every head, or narrow and wide operations

## The problem

A write must descend from all that its author could read. At peak about a hundred operations are in flight and
concurrent, so each write has about a hundred parents, and every replica pays for each. The count grows with the
delay, and the delay grows with the cost, so it can run away.

## The two ways

**Name every head.** All that is saved is visible. Parents travel as Rice-coded distances in the feed.

**Narrow and wide** (d2a0a59, with fixes in c08074b and 34ee72c; `TIDEWATCH_FRONTIER=8`). An operation is saved
and forwarded at once, but waits, invisible, until a wide one covers it or a second has passed. It shows at once if
nothing else waits and there are fewer than K = 8 visible heads. A write goes wide, showing and naming all that is
held, with probability K / (heads + waiting). Otherwise it names the visible heads. The visible set is closed under
ancestry, so reads stay causal. Grants, revocations and schema changes show everything before them.

The tables fold operations in the order of showing, since a row's merge state takes writes in any order. Treating
waiting operations as cancelled and then revived was considered and not built: it visits each row twice, which would
have counted against the scheme, and a write would be stamped against rows that it had not seen.

## What was measured

Field links, 5% liars. Bytes and CPU are for one operation on one replica.

**`bench field` on one busy machine**, at d2a0a59: 12 s on a history of 5,000, medians of three, all `ok`. The last
writes of a run have no wide operation to cover them and wait out the deadline, which decides the p99 of so short a
run. *Steady* p99 is the median of each second's p99, without the last second.

| replicas, writes/s | way | p50 ms | p99 ms | steady p99 | parents | bytes | CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30, 2,000 | every head | 236 | 504 | 492 | 5.6 | 176 | 187 |
| | narrow and wide | 226 | 484 | 482 | 6.0 | 175 | 187 |
| 100, 500 | every head | 307 | 577 | 569 | 45 | 247 | 243 |
| | narrow and wide | 489 | 1,223 | 695 | 13 | 229 | 227 |

The difference in CPU is about as large as that between runs. With few authors there is nothing to save: each one's
last write has covered most heads.

**`sim latency --length 2s --cooldown 1200ms`**, at 4bd2630, where computing is free. One figure for each seed.

| replicas, writes/s | way | p50 ms | p99 ms | parents | bytes |
| --- | --- | --- | --- | --- | --- |
| 300, 2,000 | every head | 426, 431 | 723, 745 | 108, 105 | 299, 306 |
| | narrow and wide | 643, 617 | 902, 834 | 8.0, 8.4 | 227, 228 |
| | the same, deadline 300 ms | 552, 549 | 785, 784 | 85, 73 | 286, 287 |
| 1,000, 400 | every head | 417 | 725 | 75 | 331 |
| | narrow and wide | 682 | 993 | 13 | 289 |

A short deadline gives up most of the saving: what it shows becomes heads that narrow writes must name.

**1,000 replicas at 2,000 writes/s on 64 machines**, at edaca84, 10 s. Naming every head collapsed: 350 to 400
parents, 360 µs, and no convergence. Narrow and wide held, in one run: p50 799 ms, p99 1,352 (steady 1,113), 24
parents, 218 bytes and 99 µs. That run was **not `ok`**, for two reasons. Replicas of the run before were still
stopping, and 79 operations that were not of this run got in. And nine replicas lost the effects of some operations:
when saved batches joined up behind busy tables, only the last one's list of what it showed was kept. That is fixed in
c08074b, and `bench field` with `InlineShowOps` set to 8 fails before it and passes after. Both runs predate the
cheaper parents below, and the changes to pacing and to naming by distance in 5ce7765.

## What a parent costs

`BenchmarkRelay` in internal/gossip: one replica receives, checks, saves and forwards once, without signatures or
tables. Medians on a busy machine; the slope is what counts. A parent takes 0.5 to 0.6 bytes in each copy received.

| µs an operation, by heads named | 0 | 100 | 400 | 1,000 | µs a parent |
| --- | --- | --- | --- | --- | --- |
| at first (b504e54), 16 runs | 14.5 | 29.3 | | | 0.15 |
| ids dealt out by their first byte, and checked by a sum (3d23fba, ae14a25), 16 runs | 12.7 | 24.7 | | | 0.12 |
| by up to 11 bits, and a wider bitmap of positions (9342c6b), 5 runs | 12.7 | 23.0 | 53.8 | 114.9 | 0.10 |

What is left is spread thinly. SHA-256 over the 32 bytes is the largest part, and each parent is still 32 bytes of
garbage, whose collection a median leaves out. So at 105 parents against 8, narrow and wide saves about 10 µs and 75
bytes, and costs about 200 ms at the median and 130 at the p99. At 400 parents against 24 it would save about 40 µs.

## The choice

Naming every head stays, and narrow and wide was removed in b1ba994 and b078aa8. At 1,000 replicas and 2,000 writes/s:

| way | p50 ms | p99 ms | parents | bytes | CPU µs |
| --- | --- | --- | --- | --- | --- |
| every head, 4f0cf65, median of three runs of 120 s | 546 | 870 | 389 | 408 | 123 |
| narrow and wide, K = 8, edaca84, one run of 10 s | 799 | 1,113 steady | 24 | 218 | 99 |
| K = 32 with a deadline of 250 ms, a1da54a, one run of 15 s | 1,372 | did not converge | 411 | 716 | 203 |

Only the first meets the delay, which is the number that matters most, and only the second meets the bytes. The rows are
from different commits: the first has cheaper steps, and the fixes for falling behind ([dissemination.md](dissemination.md)),
which the others lacked. The collapse at edaca84 was those bugs as much as the parents. The expected hundred heads turned
out to be four hundred. Worth trying next: narrow and wide over two upstreams, whose saving in delay would pay for the
wait, and whose cost in bytes the fewer parents would pay for.

Narrow and wide was an experiment, and left these out. The first three would cost a little, so the figures flatter it.

- The order of showing is kept only in memory, where it grows by four bytes an operation. After a restart everything
  shows, in the log's order, so a change stream that resumes across one may miss operations or repeat them. The tables
  do recover (34ee72c): `--churn 30` with a checkpoint each second fails before that commit and passes after.
- An odd time marks an operation as wide, so that the format is unchanged.
- `after` waits for the latest of its operations only. Past views, `verify`, and the heads in the status take no
  account of what waits.
- Liars did not attack it. One who marks every write wide should bring back the cost of naming every head.

## Wrong guesses

- From everything that fits on one machine, naming every head had won, and the other was about to be removed. The
  simulator charges nothing for computing, so it cannot show the loop from delay to parents to CPU to delay.
- The first simulated p99 for narrow and wide was 1,423 ms, and looked decisive. It was the end of the run.

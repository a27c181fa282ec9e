# Spreading live writes

## The problem

The baseline (5514792) pushes every operation to every peer. At 20 replicas and 500 writes/s that was 1,842 bytes an
operation, against a budget of 400. Anything leaner has a tail: a lost packet, a dead upstream or a liar holds back
not one operation but all that descend from it.

## The options

All five share the feed ([feeds.md](feeds.md)) and its repair, which pulls whatever has been announced for 150 ms and
has not come. The four that lost were added in edaca84, behind `TIDEWATCH_DISSEMINATION`, and removed in d6f6d50.

- **Routes** (c4d8945). Each replica subscribes to each author at the peer nearest to it, by distance vector.
- **Two upstreams.** The same, with a second subscription for each author.
- **Shard trees.** One broadcast tree for each of 16 shards of authors, used in both directions.
- **Pull only.** Announce on every link in every step, and pull at once.
- **Fan-out of two.** Push to two peers at random, and pull the rest.

`bench field --nodes 60 --rate 500 --seconds 12 --history 5000` at 34368ce, with 5% liars, on quiet 8-core machines.
Medians of seeds 1 to 3, worst in brackets, all `ok`. Each way had its own machine and their speeds differ, so gaps
in CPU under a quarter mean little.

| way | p50 ms | p99 ms | bytes | CPU µs |
| --- | --- | --- | --- | --- |
| routes | 249 | 484 (487) | 225 | 108 |
| two upstreams | 175 | 295 (296) | 358 | 110 |
| shard trees | 285 | 507 (525) | 327 | 116 |
| pull only | 406 | 664 (681) | 251 | 132 |
| fan-out of two | 502 | 824 (840) | 485 | 136 |

`sim latency --nodes 1000 --rate 100 --length 3s`, one seed, shortly before 5ce7765. At this rate headers are most of the bytes.

| way | p50 ms | p99 ms | bytes |
| --- | --- | --- | --- |
| routes | 357 | 674 | 632 |
| two upstreams | 259 | 459 | 836 |
| shard trees | 488 | 774 | 783 |
| pull only | 603 | 899 | 1,087 |
| fan-out of two | 724 | 1,123 | 1,168 |

## The choice

Routes, as the cheapest in bytes that meets the delay. **A second upstream takes a third or more off the p99, for 60%
more bytes and no CPU to speak of.** It was not kept because at 1,000 replicas and peak rate one copy already costs
570 bytes, and a phone's uplink cannot carry two. But less delay means fewer heads, which is what limits that case
([the-frontier.md](the-frontier.md)), so it should be tried there. It never was.

Pulling sooner is the cheap form of redundancy. In the simulator, at 100 replicas and 2,000 writes/s, a grace of 100,
150 and 250 ms gave a p99 of 550, 592 and 685 ms, with 16%, 11% and 5% duplicates.

Routes cost memory and messages for each device that is online, which was never tried at 40,000. They are also only
hints that a liar can bend. Signed beacons would fix that, and were not built.

## The transport

The same runs. QUIC was measured by giving `serve` QUIC addresses, without liars, which have only TCP.

| transport | p50 ms | p99 ms | CPU µs |
| --- | --- | --- | --- |
| TCP with BBR, with liars | 249 | 484 (487) | 108 |
| TCP with CUBIC, with liars | 254 | 494 (502) | 124 |
| TCP with BBR, no liars | 244 | 480 (480) | 113 |
| QUIC, no liars, on the same machine | 240 | 468 (470) | 167 |

Routes spread the stream over all of a replica's links, so none comes near the 0.1 MB/s that CUBIC or QUIC can carry
at this loss. The delay is the same, and QUIC costs half as much CPU again. The default is TCP, with BBR where the
kernel has it: that matters for a backlog ([link-cost.md](link-cost.md)).

## What went wrong

Figures here are single runs.

- **Phones collapsed:** p99 9 to 12 s at 100 replicas and 200 writes/s. A peer with 30 links is on so many shortest paths
  that it pushed three times the average. Its uplink filled, its pushes came late, everyone pulled them too, and the
  duplicates filled the other uplinks. Ties now go to peers with few links, and the delays stretch with the time that
  pulls take (d0c6bcd): 1.2 s.
- **Stretching by how late pushes were** (deb82dd) fed itself: liars make pushes late, a longer tick makes them later.
  The simulated p99 at 1,000 replicas went from 0.7 to 1.8 s, while every real run at 100 looked fine. Only round
  trips stretch it now (5ce7765).
- **One extra hop for a bad upstream** was not enough at 1,000 replicas, where a liar's claimed 1 still beats an honest
  3. Hops are now added for as long as it misses (e086c6d).
- **A boast** started the wait for a push early, and a push reset the wait for a pull, so a liar could hold an operation
  for 4 s (7c6e8ae). The simulated p99.9 fell from 2.2 s to 0.7.
- **Falling behind was a trap.** At 1,000 replicas and peak rate an operation takes 6 KB in the pool, and 20 while it is
  verified. A replica that stalled for a second filled its pool with new pushes that it could not use yet, and dropped
  the old operations that it had asked for, ten thousand a second. Nothing smaller showed it. Pushes now get half the pool
  (2bbea37), a slow peer cannot hold the head (d986667), and a full pool stops the asking instead of dropping the
  answers (4f0cf65). [The benchmarks](first-benchmarks.md#on-separate-machines) say how far that got.

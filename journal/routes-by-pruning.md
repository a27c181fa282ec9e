# Routes by pruning

## The problem

On 1,000 replicas at peak the median was 644 ms and the p99 1,509, with a third of the processors idle. The lines allow 150 and 200.
[The stamps](where-the-time-goes.md) showed where a write waited, and not why.

Unless it says otherwise, **every figure here is from one run.**

## What each hop waits for

**TCP is not the cause.** Pairs of sockets on the lab's field link sent a frame every 15 or 30 ms ([the test](experiments/tcp-delay_test.go.txt)). These are the ms until it was read, with frames every 30 ms.

| a link that carries | mean | half | 90% | 99% |
| --- | --- | --- | --- | --- |
| 120 KB a second, with BBR | 76 | 54 | 152 | 232 |
| the same, with BBR started afresh every second | 73 | 53 | 151 | 197 |
| 50 KB a second | 64 | 52 | 94 | 185 |

Pacing costs 3 ms, and no frame seems to wait for the timer. But a lost packet holds up all that follows it for a round trip, so a busy link stands still for a quarter of the time.
A thinner link is quicker, and each operation needs two links.

**The design was not the cause either.** [A model](experiments/model-of-pushes.go.txt) has the benchmark's graph, its loss, 5% mute liars, the frontier, steps of 25 ms and saves of 50, and no processor. It runs 1,000 replicas in 20 s, where the simulator takes nearly four minutes for 300.

| the model, 1,000 replicas | listed | come | p50 | p99 | pulled |
| --- | --- | --- | --- | --- | --- |
| three stripes, and the first hops flooded | 232 | 246 | 294 | 446 | 0 |
| the same with steps of 40 ms; of 12 | 270; 203 | 286; 215 | 361; 257 | 541; 389 | 0 |
| nothing flooded, pulls that do not wait, steps of 30 ms | 415 | 500 | 615 | 867 | 22% |
| *the real run* | *419* | *492* | *644* | *1,509* | *28%* |

So the real network behaved as if its flooding were off. We have no counters from that run. Those of later runs ([the patch](experiments/stage-stamps.patch)) show how a busy one loses it:

| share of entries, before this change | 300 replicas on 24 machines | 100 on one, 11% idle |
| --- | --- | --- |
| their link counted as having a queue, though it only lost packets | 26% | 36% |
| their reader was not asking for young operations | 9% | 33% |
| their reader had given the link no stripe | 7% | 22% |
| pushes for each operation that had no allowance | 0.08 | 0.12 |

Each rule gives up copies when things are slow, and what is pulled in their place is slower and no cheaper. Switching all those rules off among the 300 took the median only from 351 to 332 ms.
There the tail was five machines whose hosts took 17 to 38% of their time. **So the pushes had to become cheap enough to keep,** and four copies were not.

## The options

These are the model's. The first row has the frontier of 128 heads, and the others 256 or more, which by itself gains about 15 ms at the median and 30 at the p99.

| 1,000 replicas | p50 | p99 | copies | packets a second |
| --- | --- | --- | --- | --- |
| stripes and flooding | 294 | 446 | 4.1 | 2,059 |
| the same, with the wider frontier | 279 | 415 | 4.1 | 2,110 |
| with two stripes; with half the flooding | 302; 328 | 467; 479 | 3.3; 3.2 | 1,778; 1,727 |
| relaying before the parents have come | 261 | 400 | 4.1 | 2,079 |
| every link pushes everything | 297 | 401 | 13.8 | 5,923 |
| two shortest paths for each author, given by an oracle; three | 271; 256 | 405; 366 | 2.0; 2.9 | 1,220; 1,560 |
| the two links that list an author soonest | 308 | 474 | 1.9 | 1,193 |
| **the two links whose copies come in the fewest hops** | **273** | **408** | **2.0** | **1,197** |
| the same with three links | 260 | 375 | 3.0 | 1,619 |

- **Learning by time failed.** Among 100 replicas it gave 403 and 733 ms, where the oracle gives 196 and 325. A link lists an operation when the last parent has come, so once anything is slow all links list all authors together. Hops do not depend on that.
- **Learning by hops failed at first too,** with 290 and 556 ms among 100. An upstream lost its place after three missed operations, which is one lost packet for a busy author. It now takes 24 to lose it to a link with one more hop, and the figures are 195 and 324.
- **Announcing distances,** as the [first protocol](lists-without-routes.md) did, was not built. Liars could claim them, and idle links would carry them.
- **Three links** gain 33 ms at the p99 for a third more packets. The tail is made of machines that are short of time, so two were chosen.

## What was chosen

[Package routes](../internal/sync/routes/routes.go) has the rule. Stripes and flooding remain for an author's first three operations, for one in sixteen afterwards, for whatever has been pulled on its way, and where there are over 4,096 authors.
A link keeps at most 4,096 choices, and a quiet replica sends none. A reader that is linked to most authors gives a route only to those whose operations it has had to pull.

| `field --nodes 100 --seconds 15`, one build | p50 | p99 | a commit's p99 | µs an operation | bytes | pulled |
| --- | --- | --- | --- | --- | --- | --- |
| routes off | 613 | 1,651 | 359 | 128 | 801 | 18% |
| routes on | 245 | 668 | 122 | 111 | 634 | under 1% |

The host took 3% of the time in both, and the first run left the machine 11% idle. So part of the gain is that routes keep this machine from filling.

These came next, and were not measured apart:

- A queue must stand for a second, and not 300 ms. No link among 100 then counted as queued.
- A link may push 128 KiB ahead of its credit, and not 64.
- A slow step no longer makes what it has admitted too old to push.
- A replica that is short of time keeps its routes, unless it has a feeder. Routes also outlast a stall.
- A broad line gets its second copies in a second, and not in four.

| `sim latency`: p50; p99; bytes | 2f309bff | 44b71115 |
| --- | --- | --- |
| 80 replicas at 500 a second, a fifth of them feigning | 186; 324; 970 | 183; 314; 575 |
| 50 at 1,500, with CUBIC | 280; 477; 805 | 167; 347; 623 |
| 60 at 500, two thirds of them phones | 334; 602; 371 | 330; 615; 341 |
| 60 at 100, all phones | 466; 859; 731 | **505; 945; 784** |

The last row is worse. Over four more seeds its p99 was 825 to 888 ms before, and 874 to 911 after. We blamed the longer wait before a link counts as queued, but with the old wait it was 860 to 930.

An idle replica among twelve takes 0.04% of a core, as at caf34bae, and receives 124 bytes a second against 115.

## Old and new in turn

This is `field --nodes 100 --seconds 20` on a machine of 32 cores that ran nothing else, with random seeds. All six runs were `ok`. The new build also has the other changes that landed meanwhile.

| | 2f309bff | 88c4a81c |
| --- | --- | --- |
| the host took | 3, 0 and 1% | 0, 3 and 0% |
| p50, ms | 566, 250 and 400 | 200, 286 and 214 |
| p99, ms; the bar is 550 | 1,736, 423 and 870 | 353, **712** and 423 |
| a commit's p99, ms; the bar is 50 | 454, 30 and 203 | 36, **126** and 48 |
| µs an operation | 122, 107 and 119 | 102, 114 and 110 |
| bytes an operation | 845, 977 and 918 | 620, 604 and 631 |

So both bars are met in two runs of three. The host decides much: where it took nothing, the old build met them too. Compare the runs in which it took the same.
Among 1,000 replicas the median went from 644 to 497 ms, and the p99 from 1,509 to 1,345, on other machines: see [the third table](where-the-time-goes.md#the-third-table).

## The writes of a slow replica

In the first run of 300, the slowest 2.5% of the writes took over 700 ms to reach half of the replicas. All that we looked at were made on the five slow machines, and half had been pushed to nobody.
A slow step had made them too old, or they stood behind 1,024 entries, which made them backlog. They were then pulled from the one replica that was slowest to answer.

A slow replica now sends its write before it admits anything, pushes it for up to a second, and counts the entries before it as live. In the second run, 1 of the 23 slow writes that we looked at was not pushed, where 14 of 28 had not been.
Those writes were still slow, since they waited 500 to 1,700 ms inside replicas that were tens of seconds behind.

## Feeders on a crowded machine

One run of three among 100 replicas had a median of 577 ms and a p99 of 2,048, with the machine 15% idle. The replicas counted as short for 82% of their steps, and had [a feeder](following-a-feeder.md) for 25%.
We take it that the few others each got many to feed, and became short in turn. Among 135 replicas the figures were 1,587 and 3,445 ms with feeders, and 967 and 1,890 without.
So a replica takes no feeder while half of its peers are strained. And one that is short again as soon as it has tried without stays short four times as long.

## Wrong guesses

- That a commit's tail is the journal's five fsyncs. In the slowest 2% of commits among 100 replicas, the checkpoint took 4 of 21 ms, other fsyncs 8, and the fold 3. A lap of 4 MiB gave the same p99, 46 ms against 48. The journal is unchanged.
- That steps and saves are dear. Among 300 replicas, saves of 120 ms in place of 39 took an operation from 116 to 115 µs, and added 26 ms to the median.
- That a route is harmless to tell. It names an author and a group, and the first version told strangers. The outside check found that within twenty minutes.

## What stands in the way

1. **Processor time.** In the second run of 300, the 21 machines that kept up had a median of 240 to 270 ms, and 390 to 430 at 90%. The other three, of which the lab limited two, fell seconds behind. They and their writes are the whole tail.
   For the same reason `field --nodes 160` is out of reach: 135 replicas fill 32 cores.
2. **The goal of 400 ms is at the limit of TCP.** The model needs three links or steps of 15 ms for it, with a frontier of 256 heads. That frontier adds about 30 parents, which a starved replica cannot afford yet.
3. **The first seconds of a surge are pulled,** while the windows and the second copies grow. A replica at 0.2 cores then took 25 s to catch up, and 1,000 replicas took 20 s to settle.
   The model starts with its stripes in place, and has no processor, so it shows none of that. Start here: try more scouts while a route is young, and a frontier of 256 heads, by the patch's knobs on 1,000 replicas.
4. **Routes are by author.** With 40,000 writers behind a few relays they do nothing. A push that named its first relay would let those be routed too.
5. **An author who lies about its place** can still have its own operations pulled once, and so hold up their descendants by about 300 ms. No liar in the lab does that yet. Two chains whose tags share three bytes look like such an author.

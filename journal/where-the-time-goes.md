# Where the main job's time goes

## The question

At caf34bae, 1,000 replicas at peak had a p99 of 2.9 s. Is that because the replicas are busy, because a few machines are slow, or because all wait for each other?
One machine cannot say: it holds a hundred replicas, among which a write takes two hops, and no host steals its time unevenly.
So one run of 1,000 on 80 machines stamps each stage of sampled writes, with a tenth of the machines holding each replica to 0.16 cores.

The other full size, 40,000 phones, costs eight times as much. It waits until smaller runs say that it can pass.

## The limit

A line takes 50 ms each way. In the benchmark's graph, without the liars, two hops reach 24% of the honest replicas, three reach 95%, and four reach all.
So no protocol brings a write to half of them, or to 90%, in under 150 ms, or to the last in under 200. That allows nothing for lost packets, processors or disks.

Timed by themselves, an operation's primitives take 36 µs: 21 for a signature in a batch, 7 for SQLite, and 8 for the disk, hashes, sockets and the scheduler. So the peak needs 72 ms of a core in each second.

## The first table: 9044cead

The run was `field --nodes 1000 --warmup 10 --seconds 60 --settle 60 --cores 0.16 --limited 10`, once, on 80 shared machines of 8 cores, with stamps on one write in 256 ([the patch](experiments/stage-stamps.patch) is a later form, for f41de328, with scripts that make these tables).
It was **not `ok`**: a log held every saved write, but most limited machines had not caught up a minute after the last write. The median was 1.6 s, and 5% of the pairs never arrived in that time.

Each cell is the seconds from a write's signing, for the typical write, and in brackets for the slowest 1% of 475. Pairs that never arrived are left out, so the last column is too low.

| the write is | on half of the replicas | on 90% | on the last |
| --- | --- | --- | --- |
| the limit | 0.15 | 0.15 | 0.20 |
| listed by a peer | 0.67 (4.0) | 11.2 (18.6) | 98 (128) |
| received | 0.84 (4.2) | 14.6 (22.3) | 98 (129) |
| verified, with its parents | 0.87 (4.2) | 17.9 (25.3) | 98 (130) |
| chosen for a save | 1.09 (4.4) | 19.2 (26.2) | 98 (130) |
| **saved and readable** | **1.12 (4.5)** | **19.6 (26.8)** | **99 (130)** |
| the same, without the limited machines | 1.09 (4.4) | 10.4 (17.7) | 59 (73) |

| where the time went | up to the 90% | the last |
| --- | --- | --- |
| which machines | the median one | the 8 limited; the next 8 |
| a replica computes, ms a second | 262 | 88 to 120; 237 to 365 |
| it is in the kernel, sending, receiving and writing | 62 | 34 to 69; 54 to 67 |
| it is saving, of which most is the wait for the disk and for a core afterwards | 232 | 192 to 306; 367 to 454 |
| its threads wait for a core | 582 | 119 to 777; 948 to 1,483 |
| the machine is idle | 16% | 17 to 56%; 6 to 8% |
| its host takes | 17% | 4 to 59%; 20 to 52% |
| a signature takes, µs | 82 | 68 to 108; 80 to 99 |

Among the quickest 90% of pairs, a write waited on average 1,191 ms for earlier hops to list it, 408 for its bytes, 473 for its parents and its turn to be checked, 398 for the frontier and a save, and 79 for the fsync and the fold.

**The machines were busy.** A replica took 4.5 times the limit's processor time, and an operation's cost rose from 171 µs to 235 as replicas fell behind. 697 of 950 did.
**The last were last** because they had less processor time: first those that the lab limited, and then those whose hosts took a fifth to a half.

The merged profiles of 80 replicas showed two costs that grow with the delay, and so feed it:

| cost | share | why |
| --- | --- | --- |
| The change stream asks whether a rival write had seen this device's | 14%, and up to 40% on one replica | Each question read all that lies between the two writes. With few authors a search leaps along their chains, and with a thousand it cannot |
| A replica that is behind works out what it lacks of its floor, at every flush | 19% on the limited replicas | It looks each id up in the log's index, on disk |

The rest was spread as on one machine: signatures 11%, assembling 10, sending 13, saving 10, the fold 9, admitting 8, receiving 5 and the collector 4.
And once replicas are busy they stop relaying: two thirds of the operations were pulled, where a healthy run pulls 7%.

The first cost is gone: the stream keeps a trail, with one number for each recent operation (`watch/trail.go`). That takes about 1% of a replica. With 6 and 8 replicas, before and after, the search never appeared, so only a large run shows the gain.

## 300 replicas, between the changes

**The question.** Does a replica with 0.16 cores keep up on a shared host, now that it paces itself, and what does it spend its time on?
One machine has no stolen time, no tunnels and no slow disk. 300 replicas on 24 machines have all three, at a third of the price.

**The run** was e02182b1, for 40 s, and **not `ok`** for the same reason. An operation took 151 µs, and that no longer rose with time. The limited replicas showed 470 to 1,000 operations a second, and their profile had the shape of a healthy one's. So a backlog was not yet cheaper than live traffic.
The change stream still took 11%, of which 8.5 were its questions to the tables. It now asks only about a rival who wrote the same column. That gain was not measured by itself.

## 2,000 phones on three hubs

**The question.** One machine shows that a hub of two cores serves 2,000 light phones, which all share one process. Does it serve 2,000 real ones, which find it by themselves, over real lines that lose packets?
Those need twenty machines. Each hub has a machine of four cores, since the lab and the tunnel need some, and the lab holds it to two.

**The run** was 3bf769fa, once: `field --schema groups --nodes 2003 --hubs 3 --hub-hosts 3 --unreachable 100 --discovery --warmup 10 --seconds 60 --cores 2 --limited 13`, with 100 lying members.
It was `ok`. A write crosses two lines, so the limit is 100 ms.

| | half | 90% | 99% | the last pair |
| --- | --- | --- | --- | --- |
| ms until a write is readable | 224 | 379 | 780 | 3,411 |

| ms in each second | a phone of the median machine | a phone of the two slowest |
| --- | --- | --- |
| computing; in the kernel | 19; 6 | 19 to 21; 9 to 10 |
| waiting for a core | 17 | 180 to 270 |
| saving | 17 | 229 to 273 |
| the machine's p99 | 610 | 1,205 and 1,379 |
| its host takes | 5% | 37 and 28% |

Each hub took 0.94 cores, of which a fifth was writing frames and an eighth admitting. A phone got 1.04 copies of a write.

**Here the machines mostly waited.** The p99 of the writes that reach a *hub* is already 589 ms, so the tail is the first line, from the writer. We take that for lost packets: a quiet link has no later packet that would show the loss, and TCP waits for its timer. That was not measured.
The last were last because their hosts took a third of their time, and an fsync then took up to 373 ms.

## The second table: c7e6f63b

The first run was made again, on 80 other machines, with `--settle 45`. Their hosts took less, so part of the gain is theirs. It was again **not `ok`**, since seven limited machines had not caught up.

| the write is, in seconds | on half of the replicas | on 90% | on the last |
| --- | --- | --- | --- |
| the limit | 0.15 | 0.15 | 0.20 |
| listed by a peer | 0.43 (4.6) | 11.2 (23) | 55 (76) |
| received | 0.49 (4.7) | 16.2 (31) | 57 (76) |
| verified, with its parents | 0.51 (4.8) | 18.3 (33) | 59 (76) |
| chosen for a save | 0.66 (4.9) | 19.1 (34) | 60 (77) |
| **saved and readable** | **0.67 (4.9)** | **19.5 (35)** | **60 (77)** |
| the same, without the limited machines | 0.65 (4.9) | 0.89 (5.1) | 3.3 (8.5) |

The limited machines hold 11% of the replicas, so they decide the second column too. A limited replica's own writes take seconds to get out, and are the brackets of the last row.
Among the unlimited replicas the p99 fell from 46 s to 1.8.

A run with no limit and no stamps came first, on the same machines. It was **`ok`**, with a median of 644 ms, 901 at 90%, **1,509 at 99%** and 7,554 for the last pair.

| where the time went | no limit: the median machine | no limit: the slowest eight | the limited eight |
| --- | --- | --- | --- |
| their p99, ms | 1,169 | 1,651 to 4,816 | over 50,000 |
| a replica computes, ms a second | 210 | 218 to 271 | 119 to 129 |
| it is in the kernel | 43 | 51 to 61 | 31 to 41 |
| it is saving | 67 | 203 to 278 | 115 to 348 |
| its threads wait for a core | 117 | 479 to 559 | 63 to 183 |
| the machine is idle | 32% | 15 to 18% | 53 to 64% |
| its host takes | 0% | 6 to 29% | 0 to 11% |
| a signature takes, µs | 64 | 77 to 103 | 61 to 90 |

Among the quickest 90% of unlimited pairs in the stamped run, a write waited on average 419 ms for earlier hops to list it, 73 for its bytes, 27 for its parents and its check, 128 for the frontier and a save, and 20 for the fsync and the fold.

## A hundred replicas, old and new in turn

This is `field --nodes 100 --seconds 30`, on a quiet machine of 32 cores, with random seeds. All six runs were `ok`.

| | caf34bae | 4ec0c589 |
| --- | --- | --- |
| p99, ms | 1,047, 601 and 709 | 712, 749 and 730 |
| a commit's p99, ms | 189, 82 and 94 | 146, 224 and 159 |
| µs an operation | 118, 109 and 116 | 118, 119 and 118 |
| bytes an operation | 845, 883 and 823 | 926, 988 and 952 |

So the calm has gained nothing at this size, and takes an eighth more bytes. Commits may be slower. What has been removed is the costs that grew with the delay, and those show only in a large or slow network.

## 4,000 phones at the large run's density

**The question.** The run of 40,000 must put 167 phones on a machine, and four hubs behind one tunnel. Is there idle time left at that density, and where does the tail go?
One machine has no tunnels, so this takes 26.

**The second question.** That run collapsed, since four hubs filled their tunnel. With two hubs on a machine, is the p99 under 1 s, and does a dead hub catch up in 30 s? That takes 30 machines.

**The third question.** That collapsed too. Does it pass with one hub on each machine, now that an overload no longer feeds itself? That takes 29.

[sixty-hubs.md](sixty-hubs.md) has the three answers.

## 300 replicas, with variants in turn

**The question.** A model of the design gives a median of 300 ms at 1,000 replicas, and the real one is 644. Which rule of feedback makes the difference?
Variants take turns of 10 s within one run of 300 on 24 machines, so that all meet the same hosts.

**No one rule did, at that size.** The median was 351 ms, and 332 with all the rules off. The p99 was 1.6 to 6 s in every variant, since five machines lost 17 to 38% of their time to their hosts.

**The second question.** In that run the tail was the writes that were made on slow machines, and were not pushed. Is that gone, and do feeders or longer saves help the machines whose hosts take their time?

**Those writes are now pushed, and no variant helped.** The 21 machines that kept up had medians of 240 to 270 ms. Two that were held to 0.2 cores for each replica, and one that was not, fell up to 80 s behind.
[routes-by-pruning.md](routes-by-pruning.md) has both runs.

## The third table

**The question.** Routes halved the median at 100 and 300 replicas. Do 1,000 now meet the target, and what is left of the tail? That takes 80 machines, once.

**They do not meet it.** The run was 88c4a81c with [stamps](experiments/stage-stamps.patch) on one write in 128: `field --nodes 1000 --warmup 10 --seconds 60`, with no limit on cores.
It was `ok`, with a median of 497 ms, 803 at 90%, **1,345 at 99%** and 7,592 for the last pair. Those were 644, 901, 1,509 and 7,554 in the second table's run.
The machines were others, and their hosts took more: 12% from the median machine, and a quarter or more from 14 of them.

Each cell is the ms for the typical write, and in brackets for the slowest 1% of 941.

| the write is | on half of the replicas | on 90% | on the last |
| --- | --- | --- | --- |
| the limit | 150 | 150 | 200 |
| listed by a peer | 305 (502) | 374 (603) | 654 (1,098) |
| received | 341 (614) | 476 (816) | 951 (1,519) |
| verified, with its parents | 351 (626) | 502 (845) | 1,101 (2,035) |
| chosen for a save | 448 (790) | 617 (1,002) | 1,404 (2,409) |
| **saved and readable** | **461 (813)** | **656 (1,055)** | **1,737 (3,061)** |

| mean waits, ms | for earlier hops to list it | for its bytes | for its parents and its check | for the frontier and a save | for the fsync and the fold |
| --- | --- | --- | --- | --- | --- |
| the quickest 90% of pairs, in the second table | 419 | 73 | 27 | 128 | 20 |
| the quickest 90% | 303 | 44 | 13 | 85 | 15 |
| the next 9% | 418 | 170 | 44 | 188 | 87 |
| the last 1% | 469 | 262 | 160 | 308 | 328 |

| where the time went | the median machine | the slowest eight |
| --- | --- | --- |
| their p99, ms | 1,027 | 1,479 to 2,643 |
| a replica computes, ms a second | 209 | 191 to 228 |
| it is in the kernel | 45 | 47 to 55 |
| it is saving | 133 | 174 to 413 |
| its threads wait for a core | 241 | 328 to 670 |
| the machine is idle | 29% | 10 to 22% |
| its host takes | 11% | 21 to 49% |
| a signature takes, µs | 66 | 74 to 94 |

| seconds since writing began | 0 to 10, not measured | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50, ms | 1,011 | 684 | 509 | 514 | 445 | 456 | 445 |
| p99, ms | 2,792 | 1,571 | 1,242 | 1,487 | 1,292 | 1,129 | 1,129 |

A replica took two copies of each operation, and pulled 2% where it had pulled 28. An operation took 131 µs and 696 bytes.

**The last were last** because their hosts took a fifth to a half of their time. Their replicas did the same work as the others, and waited up to three times as long for a core and for a save.
Most of them [followed a feeder](following-a-feeder.md) for most of the run. They so kept up, but got their bytes 110 to 160 ms after another peer had listed them.

## What stood in the way at 88c4a81c

[The last third of a second](the-last-third-of-a-second.md) has since tried each of these on machines.

- **The median is 3.3 times the limit, and the machines still mostly wait.** The [model](routes-by-pruning.md) gives 291 ms, and the run's last half about 450. A third of the operations came in four hops or more, where the graph needs that for a twentieth.
  The likely cause is that a tenth of the replicas followed a feeder and so did not relay, besides the liars. That was not measured apart.
- **The network takes 20 s to settle.** In its first ten seconds 31% of the operations were pulled, and half of the entries went on links that counted as queued. In the next ten, half of the operations had routes, and afterwards four fifths.
  Routes that are learnt meanwhile may be long, and only one operation in sixteen can shorten them. Even the last ten seconds missed the target, by 129 ms.
- **The frontier was holding operations back at three saves in four.** The wait for it and a save is 85 ms, of which the gap between saves explains about 30. In the model, a frontier of 256 heads gains 20 ms at the median and 35 at the p99, for 30 more parents. It has not been run on machines.
- **A replica whose host takes half of its time has a median of 800 to 900 ms,** and every stage is slow there. It takes 13 to 17 steps and 6 to 8 saves a second, of 60 to 75 ms each. A tenth of the machines decides the p99, so this is the target's main obstacle.
- **An operation takes 131 µs, which is 3.6 times the limit.** That leaves such a machine a tenth of its time, and 0.16 cores allow 80 µs. This run had no replica with that limit.

## The last runs

[The way through the hubs](the-way-through-the-hubs.md) has later runs of a tenth of the phones, and of 1,000 replicas.

**The first question.** 3,900 phones on machines as crowded as the large run's were `ok`, with a p99 under a second. Do 40,000 on 60 hubs meet the target, where a write crosses more hubs, and each hub's tunnel has ten times as many peers? That takes 286 machines, once.

**The second question.** 800 replicas had a p99 under a second once they had settled. Do 1,000, and do they when a tenth are starved, or after a partition? That takes 80 machines, for all three.

### 40,000 phones

**They do not meet the target.** The run was 6c07f287, once, for two minutes: 60 hubs on machines of 4 cores, and 168 honest phones on each of 226 machines of 8.
It was **not `ok`**, since [one hub and one phone stalled](sixty-hubs.md#the-run-of-40000). No write was lost.

**The limit** counts lines, at 50 ms each, and nothing for lost packets, processors or disks. A phone has three hubs, so about one pair of phones in seven shares a hub, and is two lines apart.
A hub links to about 16 others, so most pairs are three lines apart, and nearly all the rest four. That is arithmetic, since the run's links were not recorded.
At 36 µs an operation, the mean phone's 100 operations a second need 4 ms of a core, and a hub's 2,000 need 72 before it sends any.

| ms until a write is readable, over 4.3 million sampled pairs | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- |
| the limit | 150 | 150 to 200 | 200 | about 200 |
| **measured** | **507** | **791** | **2,980** | never, for 1,965 pairs |

| ms in each second | a phone of the median machine | of the five slowest | the mean hub that kept up | hub 0, which stalled |
| --- | --- | --- | --- | --- |
| computing | 13 | 14 to 18 | 740 | 1,214 |
| in the kernel | 4 | 5 to 6 | 233 | 167 |
| saving | 13 | 86 to 241 | 97 | not known |
| its threads wait for a core | 25 | 263 to 670 | 767 | 818 |
| the machine is idle | 42% | 3 to 16% | 18 to 47% | 30% |
| its host takes | 11% | 43 to 62% | 1 to 41% | 18% |
| the p99 there, ms | 1,365 | 8,225 and more | 1,502 | never |

**The last were last** because their hosts took half of their time. Their phones did about the same work as the others, and waited 10 to 27 times as long for a core.
The next table picks machines after the fact, so it is **only a diagnosis, and no result.** It leaves out hub 0, which by itself moves the p99 only to 2,849 ms.

| phones' machines whose hosts took | machines | to them, ms: median; p99 | from them: p99 | among themselves: p99 |
| --- | --- | --- | --- | --- |
| under 5% | 34 | 468; 1,292 | 1,727 | 875 |
| 5 to 10% | 48 | 475; 1,352 | 1,710 | 910 |
| 10 to 20% | 83 | 494; 1,517 | 1,909 | 1,058 |
| 20 to 35% | 33 | 549; 1,563 | 1,771 | 1,248 |
| 35% or more | 28 | 688; 18,123 | 5,767 | 19,437 |
| all under 35% | 198 | 492; 1,457 | 1,807 | 1,047 |

Those 28 machines received an eighth of the pairs, and half of those that took over a second. They also made the good machines' tail: of the pairs that took over 2 s to reach a machine that lost under a fifth, three quarters were written on just four of them.

**The largest group had a p99 of 4,145 ms, and the groups from the seventeenth down about 1,060.** Its phones take about 360 operations a second, and theirs about 10. So only its phones build a backlog when a machine is short of time.
On the 28 machines its p99 was 24 s, and the small groups' 1.3 s. Among the other 198 those were 1,101 and 929 ms. It has a sixth of the phones but 62% of the pairs, and so decides the whole run's p99.

### 1,000 replicas: the fourth table

**They meet the target, unless some are starved or cut off.** These are all four runs that were made of 6c07f287, in their order, on the same 80 machines of 8 cores. Each had 10 s of warm-up.

| run | `ok` | p50 | p90 | p99 | the last pair, ms | the worst host took |
| --- | --- | --- | --- | --- | --- | --- |
| `field --nodes 1000 --seconds 60` | yes | 310 | 443 | **709** | 2,252 | 41% |
| [the same](figures/thousand/field-1000-stamped-6c07f287.json), with [stamps](experiments/stage-stamps.patch) | yes | 331 | 480 | **845** | 3,360 | 36% |
| with `--cores 0.16 --limited 10` | **no** | 373 | 11,327 | **never** | never | 48% |
| for 90 s, cut in half from the 13th to the 44th | yes | 472 | 21,162 | 31,413 | 70,262 | 56% |

[The third table's run](figures/thousand/field-1000-88c4a81c.json) had 497 and 1,345. **Part of the gain is the hosts':** they took 2 to 5% from the median machine here, and 11% there. The two builds did not run on the same machines.
[the-last-third-of-a-second.md](the-last-third-of-a-second.md) has what each change gained where they did.

Each cell is the ms for the typical write of the stamped run, and in brackets for the slowest 1% of 893. The limit is counted [as before](#the-limit).

| the write is | on half of the replicas | on 90% | on the last |
| --- | --- | --- | --- |
| the limit | 150 | 150 | 200 |
| listed by a peer | 259 (363) | 309 (422) | 470 (827) |
| received | 277 (405) | 361 (532) | 675 (1,214) |
| verified, with its parents | 283 (408) | 369 (549) | 862 (1,827) |
| chosen for a save | 308 (447) | 414 (605) | 1,042 (2,351) |
| **saved and readable** | **315 (453)** | **429 (623)** | **1,259 (2,550)** |

| mean waits, ms | for earlier hops to list it | for its bytes | for its parents and its check | for the frontier and a save | for the fsync and the fold |
| --- | --- | --- | --- | --- | --- |
| the quickest 90% of pairs | 253 | 21 | 6 | 26 | 7 |
| the next 9% | 323 | 87 | 22 | 79 | 36 |
| the last 1% | 364 | 135 | 151 | 180 | 190 |

| where the stamped run's time went | the median machine | the slowest eight |
| --- | --- | --- |
| their p99, ms | 601 | 1,037 to 1,890 |
| a replica computes, ms a second | 197 | 195 to 221 |
| it is in the kernel | 38 | 45 to 53 |
| it is saving | 77 | 144 to 256 |
| its threads wait for a core | 129 | 331 to 495 |
| the machine is idle | 35% | 16 to 24% |
| its host takes | 2% | 13 to 36% |

**The last were last** because their hosts took up to a third of their time. They did the same work, and waited three times as long for a core.

### What stands in the way

- **The median is 2.1 times the limit,** and four fifths of it is the hops. 23% of the pairs took four hops or more, where the graph needs that for 5%.
- **The warm-up misses the target,** with a p99 of 2.2 s in the first ten seconds of each run without a limit. A sudden peak would too.
- **An operation takes 117 µs, and 0.16 cores allow 80.** So the limited replicas fell 17 to 72 s behind at the median, and seven of their eight machines had not caught up 40 s after the load. No write was lost, and between the other replicas the p99 was 803 ms.
- **A partition heals slowly on a short machine.** The median was back at 370 ms within 40 s. But the p99 was still 22 s when the load ended, 46 s after the healing, and one hash took 78 s. The three slowest machines lost 31 to 47% to their hosts. The bar is 30 s, and the bug is [peak-backlog](bugs/peak-backlog.md).
- For the phones, see [sixty-hubs.md](sixty-hubs.md#what-stands-in-the-way).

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

The run was `field --nodes 1000 --warmup 10 --seconds 60 --settle 60 --cores 0.16 --limited 10`, once, on 80 shared machines of 8 cores, with [the stamps](experiments/stage-stamps.patch) on one write in 256.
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

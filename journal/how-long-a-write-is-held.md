# How long a write is held back

**The product does not have the two changes that this page measures,** room that is earned by waiting and hints from fewer links. They were taken out as speed work,
and [experiments/room-by-waiting.patch](experiments/room-by-waiting.patch) has their code. "Now" below means with them.
The product has since gained a slower form of the first, which acts within half a second: see [held-writes-show-late](bugs/held-writes-show-late.md).

## The problem

[A frontier of 128 heads](stripes.md) was blamed for four things.

| symptom | cause | now |
| --- | --- | --- |
| `crowd --lagging 100` showed writes with a p99 of 3.3 s | the frontier | 0.34 s |
| a liar's rotating chains held honest writes back | the frontier | mended, unless the liar also claims a backlog |
| plain `crowd`'s p99 had doubled, to 300 ms | the wait for stripes before a pull | no better |
| 1,000 replicas were slowest in their first seconds | most likely the slow growth of second copies | 2 s in place of 5, in the simulator |

## The rule

An operation is shown at once if it names a head, or if the frontier has room. Otherwise it is held back, and is shown with the first of its descendants to be. The rate of admissions sets the room,
and each replica fills the room at random. **On a replica that has kept up for three seconds, an operation also earns room by waiting:** four heads for each millisecond, up to 1,000. After a minute it is shown in any case.

No rule can give a short bound in every case. A write names every shown head, so to show 10,000 concurrent writes within a second is to make the next write name 10,000.
What is left is [held-writes-show-late](bugs/held-writes-show-late.md).

The three seconds are there because a replica that wakes from a stall takes half a second or more to learn that it is behind. Meanwhile every writer would widen its frontier to 1,000 heads.

## How fast a wait should earn room

These are from the history package alone, with `crowd`'s pattern of 390 parents and a save every 64 ms. There is no noise.

| room after a wait | p50 held, ms | p99 | mean heads |
| --- | --- | --- | --- |
| none | 44 | 182 | 128 |
| 2 heads a millisecond | 55 | 126 | 129 |
| **4 heads a millisecond** | 48 | 99 | 144 |
| 8 heads a millisecond | 40 | 83 | 156 |
| 128, and 4 a millisecond | 35 | 72 | 163 |

Four is the least of these that reaches 1,000 heads in a quarter of a second. We had hoped that waiting would replace the room that a liar's plain chains make. But a wait earns nothing in a claimed backlog, so both stay, and the code grew by about 40 lines.

## What that gained, and cost

`crowd --history 50000 --seconds 12`, three seeds, in turn on a busy machine. All runs were `ok`. The figure is `show_p99_ms`.

| | 4376b9f1 | before | after |
| --- | --- | --- | --- |
| `--lagging 100` | 151, 130, 279 | 3,277, 3,228, 3,497 | 293, 366, 338 |
| its `commit_p99_ms`, of very few writes | 13, 18, 88 | 18, 19, 85 | **47, 93, 177** |
| the same with `--authors 40000`, one run: p50; p99 | 5,709; never | 5,709; 10,352 | 5,270; 9,946 |
| plain | 150, 148, 195 | 299, 289, 341 | **333, 328, 484** |

The commits most likely take longer because they now name hundreds of old heads.

| `sim latency --rate 2000`, one seed | p50, ms | p99 | parents | bytes |
| --- | --- | --- | --- | --- |
| 400 replicas, without and with | 285; 280 | 428; 423 | 103; 101 | 1,090; 1,060 |
| 750 replicas, without and with | 339; 318 | 501; 458 | 122; 127 | 1,091; 1,073 |

The second figures also have fewer hints, at a third, which is why the bytes fall. Recovery was measured with all of this entry's changes together, in seconds:

| | before | after |
| --- | --- | --- |
| simulated stall of 5 s: 40,000 writers; 1,000 | 8; 8 | 9; 8 |
| simulated partition of 15 s, 40,000 writers | 13 | 12 |
| `overload --nodes 20 --writers 40000 --stall 5`, both builds at once, two seeds | 9, 7 | 8, 7 |
| `overload --nodes 16`, and its `healthy_p99_ms` | 6; 535 | 6; **601** |
| `overload --nodes 14 --writers 1000 --partition 15` | never, on a busier machine | 29 |

The stall's seconds are read from the p99 of each second, since other work starved both builds late in the second run. A calm `field` of 30 replicas did not change.
The lab's writers without replicas do not model the new room. When they were made to show 1,000 heads whenever calm and wide, the simulated stall and partition took 8 and 12 s.

## Plain `crowd`

A limit of 1,000 heads left its p99 at 330 ms, and saves every 25 ms left it at 234 to 336. With no wait for stripes it was 135 and 144.
`crowd`'s peers push at random, so some operations are pushed by none of them, and are pulled only after 200 ms. The wait stays, since [it won among 1,000 replicas](large-runs.md), whose peers do push their stripes.

## The slow start

Three runs on 1,000 replicas had nearly the same medians from their sixth second: about 760, 700, 640, 620 and 530 ms. So the cause was a timer, and not the machines. An operation also cost 4 to 16% more in the first ten seconds of three runs.
The simulator shows a slow start once its warm-up is taken away. Second copies grew by half a copy in each half second, for the sake of phones, and young operations were flooded only at the end of that.

In 83dd8905 a line that carried over 256 KB a second, and had had no queue for five minutes, got every copy at once.
**That was taken out again,** since [a simulated partition then missed its 30 s](bugs/peak-backlog.md). The runs of 79b481c0 had it, so their first seconds may be quicker than today's. These are the p99s of each second, among 60 simulated replicas:

| second | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 932 | 639 | 502 | 490 | 525 | 352 |
| after | 933 | 578 | 319 | 319 | 319 | 321 |
| with CUBIC, before | 930 | 651 | 575 | 542 | 627 | 642 |
| with CUBIC, after | 931 | **783** | **845** | **778** | 640 | 575 |

With half of the replicas on phones' lines, the p99 was 15 s before and 14 s after.

## Fewer hints

A link is asked for [hints](cheaper-signatures.md) only if it is first with a share of its pushes. Among 400 simulated replicas, a quarter gave 1,090 bytes an operation, a third 1,060 and **two fifths 1,029,** with the same delay.
The simulator does not charge for a missing hint, which costs 3.7 µs. We estimate 2 µs an operation. `crowd` showed no difference beside the old share, at 85 µs.

## Wrong guesses

- That the frontier had doubled plain `crowd`'s p99.
- That the release was better with 40,000 lagging authors, or against a liar who claims a backlog.
- That hosts steal most time at the start of a run. Two machines' records said so, and those of four other runs did not.

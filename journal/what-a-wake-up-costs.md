# What a wake-up costs

## The problem

A replica that sleeps between operations pays mostly for waking. At fa292cb2 a phone's wake-up that saves cost 1.3 ms of processor time, where the hardware needs 0.3.
And `field --nodes 10 --rate 200 --link none` cost about 900 µs an operation, three times what it did before [replicas with time to spare acted at once](one-rule-of-pacing.md).
The bars are 0.8 ms, and 0.6 of that cost with a median under 20 ms. **The first is missed: a wake-up costs 0.85 to 0.92 of what it did. The second is met on idle cores,** [with 0.56](what-the-speed-cost.md#attacks-storms-and-light-load). On busy ones the cost was 0.77 and 0.81 of the old.

## Where a wake-up goes

This is `perf` on whole cores, kernel included, for the real `serve` phones of small groups at 74f10057. Each has the lab's live query and change stream, admits 10 operations a second, and saves 6 times.

| part | share, % |
| --- | --- |
| reading and decrypting frames | 7 |
| signatures | 7 |
| assembling and admitting | 11 |
| `Flush`, sending, the review of peers, the alarm | 9 |
| staging, sealing and settling | 6 |
| four writes and the fsync | 13 |
| the fold | 8 |
| the change stream; of that its write to the socket | 9; 4 |
| the live query | 7 |
| the scheduler and its monitor | 7 |
| the collector | 5 |
| own writes, discovery, and all else | 11 |

Each save came with about 24 system calls, 10 context switches, and 27 KB of garbage in about 200 objects. It runs SQL only if the live query's pages have changed.
The samples fell in 1,500 of our functions, and but for the system calls and the signatures none had 2%. A function of three lines took 3 µs, and a save with its streams took nearly three times what it does on a replica that saves 170 times a second.
So the cost is mostly misses of the processor's caches. That is inferred, since the machine has no counters for those.

## Batches in a small mesh

Each replica of that run woke, saved and told its streams for nearly every operation. These trials fixed the least gaps by hand, once each, on four cores of a busy machine.

| least gap between steps; between saves | median, ms | µs an operation |
| --- | --- | --- |
| as before | 7.9; 9.0 | 803; 891 |
| 10 ms; none | 10.5 | 721 |
| 15 ms; none | 14.0 | 640 |
| 20 ms; none | 16.0 | 642 |
| 24 ms; none | 16.6 | 511 |
| 6 ms; 17 ms | 15.9 | 733 |
| 20 ms; 19 ms | 18.5 | 548 |

So spacing out the saves alone buys little for its delay, and a save should follow each step at once.
A longer gap for every replica would be wrong, since in a large network an operation waits for a step at each hop.
**So only a replica on which nobody waits gathers a batch** (`engine/batch.go`). It is linked to the authors themselves, has no followers, and is not the centre of a star.
It waits as long as ten operations take to come, 20 ms at most, and not at all below 50 operations a second, with under five links or over twelve, or while a client waits for a procedure's answer. Its own writes go out at once.

The first form asked whether three quarters of the first copies had come straight from their authors. That share hovered about 70%, since an author's copy and a relay's often share a step, so some runs gathered batches and others did not.
The replica now looks up the author of one operation in each step. These runs were in turn with fa292cb2, all `ok`, on four cores. In all but the first row other work kept those cores full, which lengthens the old build's steps and so makes that build cheaper.

| | µs an operation: old | new | median, ms: old | new |
| --- | --- | --- | --- | --- |
| up to 25 ms, by the first copies (e9a0dac0) | 816; 733; 832 | 591; 536; 645 | 9.8; 14.8; 9.9 | 16.9; 19.3; 12.5 |
| by the authors (eac67b0f) | 768; 823; 793 | 617; 511; 558 | 12.7; 13.2; 14.0 | 21.8; 20.4; 22.6 |
| the same, later (b38997c6) | 782; 836; 820 | 594; 610; 591 | 17.6; 10.3; 11.3 | 20.5; 22.1; 21.0 |
| **up to 20 ms** | 791; 816; 802 | 640; 480; 616 | 8.2; 11.1; 14.5 | 17.9; 14.1; 20.1 |
| *not kept:* up to 32 ms | 783; 762 | 556; 528 | 13.4; 13.4 | 24.7; 25.2 |

The run of 480 µs was the only one whose threads hardly waited for a core. A wait of 25 ms left the median over its bar on a shared machine, so the wait is 20.
A batch adds about 7 ms to the median, and up to 20 to the p99. A fifth of what is left is each replica's own 22 writes a second.
The bound of twelve links came last. In `field --nodes 30 --rate 250` the replicas with 20 links were linked to most authors and gathered batches, while those with 9 waited for their relays.
That run had a median and p99 of 139 and 282 ms once, and 127 and 247 once, against the old build's 125 and 232. With the bound it had 125 and 223, and 123 and 233, against 122 and 226, and 120 and 235.
**A lead:** while the share of first copies is under three quarters, the replicas also keep their stripes, and push 450 records a second where 180 would do. Judging `HearsAuthors` by the authors too was not tried.

## A phone steps as its pusher's frames arrive

A log of every step of a phone showed two things. In a small group two steps in five found nothing to save.
And every operation waited twice for a batch: up to 70 ms at the hub, and then up to 100 ms until the phone next looked.

**Now the phone leaves its pusher's link unheld, and steps when a frame comes** (`pace/arrivals.go`). Its gap counts only from such a step. The standbys' lists wait in the kernel for that step, or for 250 ms.
A phone whose frames come faster than its gap goes by its own clock as before, so a crowded phone still saves seldom, and a pusher cannot hurry it.

The first form gained almost nothing. Whenever a standby had listed an operation ahead of the pusher, the engine asked for a step every 25 ms until the grace was over, and so kept the phone on its own clock half of the time.
The engine now asks for one step, when the grace ends. The review of the peers, once a second, also waits for the next frame.

These are three runs of real `serve` phones behind three hubs, with 40,000 keys writing, lossy links, and the lab's live query and change stream. Each build had 18 phones, and all shared two cores of a busy machine.
The figures are for the largest group, the next fifteen, and the rest.

| | ms of processor a second | median delay, ms | p99, ms |
| --- | --- | --- | --- |
| before | 35.7, 18.4, 9.1; 36.7, 18.7, 9.2; 39.2, 20.8, 9.8 | 293, 286, 279; 292, 283, 267; 293, 292, 272 | 569, 522, 527; 549, 522, 566; 577, 522, 535 |
| **listening (74f10057)** | 36.7, 19.0, 8.5; 37.9, 18.9, 8.5; 39.7, 21.1, 9.2 | 252, 264, 228; 258, 268, 228; 268, 265, 226 | 497, 487, 497; 517, 504, 552; 580, 502, 489 |
| **and `SolePushGap` at 100 ms** | 34.0, 16.9, 8.0; 33.6, 16.7, 8.1; 37.2, 18.5, 8.8 | 276, 261, 239; 274, 261, 235; 283, 261, 240 | 560, 555, 517; 948, 552, 514; 569, 530, 544 |
| *not kept:* at 120 ms, an earlier form, one run | 35.5, 17.7, 8.5, against 38.1, 20.0, 9.7 | 296, 269, 255 | 698, 583, 546 |

So listening takes 20 to 45 ms off the delay, and 7% off a small group's processor time. It adds 2% to the others', which save a little more often.
A longer gap at the hub turns that delay into a tenth of the processor, but a lost packet is found only by the next, so the tail pays. [Real machines](the-way-through-the-hubs.md#weak-machines) decided for 100 ms.

## Less for each save

A stream over HTTP made a receipt for every batch, with an HMAC and its text, though the session's token had gone out with the headers. Each save copied the ledger's view to the heap twice for closures that seldom run, and a live query copied its answer row by row.
Without those (eac67b0f), a small group's phone took 8.98, 7.74 and 7.84 ms a second, against 9.77, 8.64 and 8.05 side by side. The three were not timed apart, and the larger groups' gain was within the noise.

## The result

Side by side, with 26 phones each and the folders in memory, on a machine that was full. A wake-up's cost is from a line through the largest group and the small ones. The new build has the other changes of that day too.

| | ms a wake-up | ms a second: largest group | small groups | median delay, ms: largest group | small groups |
| --- | --- | --- | --- | --- | --- |
| fa292cb2 | 1.11; 1.28; 1.42 | 28.8; 34.8; 35.2 | 7.2; 8.0; 8.2 | 298; 315; 307 | 280; 279; 283 |
| after eac67b0f | 1.02; 1.09; 1.29 | 31.1; 35.5; 36.2 | 7.2; 7.4; 7.9 | 280; 299; 290 | 236; 242; 242 |

The phones save about a tenth more often, so **the gain has gone into delay, and their time in each second is about what it was.**

## What failed, and what stands in the way

| trial, one run each, side by side | a small group's phone | why it was not kept |
| --- | --- | --- |
| huge pages for the program's text | 3.5% less | within the noise, and it needs the file system's help |
| and for the heap | 8% less | 12 MB more for each phone |
| and for all other memory | 8% less | 21 MB more |
| `GOGC=150` | 2% less | within the noise, for more memory |

The kernel has a quarter of the time, and the signatures 7%. Even with those as they are, 0.8 ms needs over half of all the rest to go, and the table shows no part that could give a tenth. What is left is to wake less often, which trades against delay.
The monitor thread could stay asleep if the fsync were a raw system call, but a slow disk would then stop every reader. That was not built.

## Wrong guesses

- That hand-offs and spinning threads were much of it. A phone runs on one thread, so a hand-off is a switch of goroutines, and all channels together take 1%.
- That the empty steps were dear. Half of them went, for 7%.
- That huge pages gave a fifth. `perf` was sampling only the core of the other build. `perf` on single processes also made their context switches look four times as dear.

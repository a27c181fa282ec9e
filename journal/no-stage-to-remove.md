# A second try at an operation's cost: no stage could be removed

## The problem, and the miss

[The first try](the-path-stage-by-stage.md) left an operation as dear as it had been. On a quiet machine, taken alternately, these are medians of three:

| | caf34bae | 2f309bff | bar |
| --- | --- | --- | --- |
| `crowd --history 1000000 --authors 40000`, µs an operation | 133 | 133 | 80 |
| `history --history 1000000`, operations a second | 55,363 | 60,309 | 110,000 |

The plan this time was to remove a whole stage's excess at once: the passes over the parents, the garbage, the fold, the change stream and a join's lock.
**All three bars are still missed:** the processor's, a join's, and 128 MB at 12 million.

The same `crowd` ran for 18 s at b601982d, in turn with that commit less the changes below. Each built its own history, and all six runs were `ok`.

| | without | with |
| --- | --- | --- |
| µs an operation, in the order of the runs | 129, 159 and 161 | 124, 152 and 172 |
| `rss_mb` | 131, 130 and 144 | 130, 148 and 141 |

The medians differ by 4.5%, which is about what the rows below add up to. But the host's noise was several times that, so **these runs do not show the gain.** A join was not timed again.

## What each change gained by itself

Unless a row says otherwise, the figures are `perf`'s samples in the functions named, in one run of `crowd` before and one after, on a loaded machine.

| change | before | after | where it counts |
| --- | --- | --- | --- |
| The log's checkpoint has each chain's last entry and its next jumps | 3.6 µs | 0.5 | Only in each chain's first writes after a start, so **a long run gains nothing.** A phone that is started often gains two reads of its disk for each. The checkpoint of 40,000 chains grows from 2.5 MB to 4.6 |
| Parents that were staged in the order in which they came are located a word at a time | 2.3 µs | 1.2 | Four shifts for each word covered 99.9% of the parents in `crowd`. With a frontier that holds much back, as in `field` on a limited replica, the stage still took 1.6 |
| The stream's trail reads only the parents that could have seen more than the best so far, and passes over the others a word at a time | 1.5 µs | 1.0 with fixed bounds. With bounds that narrow as it goes, 0.5 in `field --nodes 10` | A device that has written, and has a stream open |
| A stream's questions to the tables share one connection | 1,520 µs a question | 560 (`BenchmarkLosses`, three of each at once) | A busy writer asks after nearly every save. In `field --nodes 10` the questions fell from 11.3 µs an operation to 6.3, one run each. Among 1,000 replicas they had taken only 1.0 |
| A search of the log reads its frames into one buffer | 120 MB of garbage in a minute at 12 million | not measured | The first questions of a stream |
| A row's history is filtered as it is read | 1.7 GB of garbage, and a peak of 181 MB over a level of 155 | a peak of 153 over a level of 148 | The same |

**Why the filter had given wrong counts.** a064402e handed each write to its caller's filter before the write's anchors had raised its time. One caller, `extentsAt`, keeps the recounts from some time on, and so lost those that only an anchor puts there.
No other bug was behind it. The early filter now has a type of its own, which is not told the time.

## What failed

| | µs, without and with | |
| --- | --- | --- |
| Exact ranks for the last 4,096 ids, so that an operation's parents are placed and never sorted (088ad727) | 4.8 and 4.8, from 400 parents' indexes to their sorted ids | Two passes and a scan, against five passes. Each parent still costs a scattered read and a scattered write of 32 bytes |
| Warming the keys' roots, and the cached rows of a step (6647a424) | 1.1 and 0.8 | Not worth its 60 lines |
| A profile-guided build, from 20 minutes' profile of real replicas | 153 and 152 | For the third time |
| A row cache of 32 MB, not 4 | 133.8 and 133.5 | |
| The same, with 32 MB of warm pages, rarer checkpoints and four times the state hash's window | 133.8 and 129.5 | For 22 MB |
| `GOGC` at 300 | 133.8 and 128.0 | For 63 MB. So **no garbage at all** would save about 7 µs of collecting and 6 of allocating |
| The pages' edits in large chunks, which takes 7,000 of the heap's 40,000 objects away | 128.5 and 127.8 | Within the noise |
| Hashing the parents of two or four operations in turn, 64 bytes at a time, so that the processor overlaps them | 7.8 and 6.6 or 6.3, in a loop | Not built in: it needs a batch's ids to wait for one another, and was timed on one kind of processor |
| curve25519-voi's sum in AVX2, given points that are already decompressed | 10.7 and 10.1 at 60 signatures; 8.6 and 7.6 at 300 | Not built in: the library takes no such points without `unsafe` |

The rows with three digits are variants side by side in one `crowd`, where two copies of one program differed by up to 4%. The last two are the least of hundreds of tries.

These were only reckoned:

- **Scalars of half the size** for both points of a signature: 610 multiplications against 630, once the lattice's reduction is counted.
- **Sparse weights in Pippenger's method,** with 14 of 36 windows filled: 0.6 µs, in batches of 256 or more.
- **The state hash without its garbage.** The standard library allocates 1.1 KB for each key of AES, and encrypting block by block costs what the second allocation does.
- **Decoding the rows only for validation, into scratch space:** about 1 µs, but whoever reads a saved operation's rows would then find none.

## Wrong guesses

- **That the parents of a batch nearly coincide.** In `crowd` each operation draws its own, and at most half of two sets is shared. A difference is as long as a set.
- That the pages' edits were most of what the collector follows.
- That the stream's flushes were waste. They write what the cache of rows would have written later: 3.9 µs with them, and 4.1 without.

## What stands in the way

**The cost lies in hundreds of places, and seems to be misses of the processor's caches.** In 152,000 samples of one replica, which the sampling itself slowed, the 100 busiest instructions had 22% of the time, the first 300 had 38%, and the first 1,000 had 54%.
Outside the arithmetic of signatures and hashes, the busiest line had 1.0%, and only 11 had over 0.4%. By their source, most of those are the first read of some table; the machine has no counters to confirm it. That would be why fewer instructions, by hand or by the compiler, never show.

**A limited replica** in `field --writers 40000 --nodes 6 --cores 0.25`, at 3668c091 and with 142 parents, spent its time as follows, scaled to 120 µs. The run's mean was 119.

| signatures | the fold and its hash | the scheduler, and the idle threads that each of the lab's stops wakes | admitting | the id | finding parents | staging and saving | links | the stream | all else |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 19 | 15 | 14 | 9 | 9 | 11 | 11 | 4 | 6 |

**A join** holds the step's lock for 20 of its 70 µs, and would have to hold it for 9. What depends on no state, and could leave the lock, is under 2. Finding parents reads what staging writes, so those cannot overlap either.

**Memory** at 12 million was 153 MB at its peak in one run of a minute, at 3668c091: 36 of the program's file, 45 of heap for 29 that are live, and most of the rest in flat arrays. No part of the live heap has over 2.1 MB.

## What to do next

1. Do not expect 0.6 from this path. Even assembly would not reach it: signatures in eight lanes save about 12 µs on processors that have them, and two hashes at once and AES without allocation are reckoned at 7.
2. Have a limited replica do less, and not the same more cheaply: fewer lists, no relaying, and signatures by the hundred.
3. Half of what is left of a stream's question is the JSON of the tables' layouts, which grows with the schema. A flushed state could carry them.
4. A record that has waited for a parent is decoded again: about 1 µs.

# Where a peer's operation goes: live, behind, and in a join

## The bars are missed

They are half of 4376b9f1's processor time at peak, and three times its speed in a join.
Each build ran with its own lab, alternately, three times, on an EPYC that ran nothing else. The history had a million operations, and the three benchmarks ran at once on separate cores. Every run was `ok`.

| | 4376b9f1 | 5041e22c | ratio of the medians |
| --- | --- | --- | --- |
| `crowd --authors 40000`, 15 s: µs an operation | 176, 181, 180 | 126, 125, 154 † | 0.70 |
| bytes an operation | 517, 523, 519 | 876, 873, 931 | |
| `crowd --authors 1000 --parents 138`: µs an operation | 151, 153, 155 | 103, 98, 131 † | 0.67 |
| `history`: operations a second | 27,542; 27,074; 27,859 | 57,708; 56,141; 42,832 † | 2.04 |

† The cores waited 44 s in all for their host during this run.

The new build also has the work on the tables and the step. [Signatures](cheaper-signatures.md) and [parents](parents-as-a-bitmap.md) have their own entries.
All other figures here are from `perf` on a loaded Xeon, one run each, and move by a tenth between runs.

## Why every part costs 1.7 times its hot loop

Mostly because the loop's *least* time was set beside the replica's *mean*. This is one thread's processor time for 200 batches of 40, in µs an operation.

| | least | mean, back to back | mean, after 20 ms of sleep |
| --- | --- | --- | --- |
| signatures | 15.5 | 23.5 | 25.0 |
| sorting 390 ids | 2.0 | 3.6 | 4.1 |
| SHA-256 of those ids | 9.6 | 10.3 | 10.5 |

Code that keeps the core's units busy is 1.5 to 1.8 times slower than its best even in a loop. SHA-256, which waits on one chain of instructions, is not. That is what a busy sibling hyperthread does.
The guest cannot see the host's threads, so this is an inference. The sleep adds 7 to 13% to these small loops. It adds more to large code: checking a row's rules takes 1.3 to 1.6 µs live, and 0.7 in a join.
So on these hosts a change should be judged by the instructions that it saves.

## What each change gained by itself

| change | µs an operation | where |
| --- | --- | --- |
| Missing operations are chained in buckets of our own, in place of a Go map. The cache of names has four hashes for each slot | taking in entries: 3.8 to 2.2 | `crowd` |
| The sort of ids sums its counts four at a time | 4.1 to 3.0, in a run that was a tenth quicker throughout. Its least time in a loop did not change | `crowd` |
| A backlog's batches, rooms for ids and arrivals are kept until it ends. A `sync.Pool` lost them at each of 16 collections a second | about 0.8 KB less garbage, of 4.8 | a join |
| A working process may let its heap reach 24 MB | 91.2 to 89.2 side by side with 1,000 authors, and nothing with 40,000 | `crowd` |
| The cache of names grows to 65,536 while it is mostly refilled | taking in entries: 7.7 to 4.1. The second run had recovered before its profile ended, which flatters it | 16 replicas after a partition of 30 s |
| Ids, depths and stamps stay in dense arrays for longer while a writer lags | those three passes: 31.6 to 7.8. The whole replica: 110.6 to 99.8 side by side | `crowd --lagging 100 --parents 120` |

For the last row, a tighter loop over the log's entries was tried first, and gave 8.2 to 7.2. A word has only three old parents, so few misses could overlap.

## Where the rest goes

| µs an operation | `crowd`: 390 parents, 40,000 authors | 14 real replicas: 150 parents, 1,000 authors | one of those, with 70% of the time that it needs |
| --- | --- | --- | --- |
| signatures | 17 | 13 | 14 |
| SHA-256 of the parents | 10 | 4.5 | 4.7 |
| finding, fetching and sorting the parents, and decoding | 14 | 9.5 | 14 |
| validating and admitting | 10 | 9 | 10 |
| staging | 8 | 6 | 7 |
| the journal and the log's writes | 4.6 | 3.4 | 0.9 |
| taking in entries and records | 5 | 5 | 5 |
| sending | 11 | 9 | 9 |
| the collector | 6 | 5 | 7 |
| the tables, streams, reading sockets and the scheduler | 42 | 28 | 22 |
| **in all** | **128** | **93** | **94** |

The last column is scaled by its SHA-256. **A replica that is behind saves nothing by its large batches.** It has fewer saves and packets, but whatever it touches has left the caches.
It parks 0.6 to 0.85 records for each operation, where a healthy one parks 0.16. Ending a link's turn at a parked record was reckoned at 0.4 µs, and was not built.

Outside signatures and SHA-256, no function takes over 2.5 µs. Putting an operation's decoded parts in one allocation was reckoned at 0.25 µs, and exact ranks for recent ids at 1.4 with a second path. Neither was built.

## The join

The step's lock is still the limit. The step spends 60% of the time admitting, 7% receiving and 5% listing back, and waits 20% for the saver, which stages under the same lock. It waits 3% for signatures. The tables are busy for 40%.

The lock takes 12 µs of the processor for each operation: 5.0 to validate and admit, 2.5 to find parents, 2.4 to stage, 1.5 for the lists and 0.6 to commit. No function has over 0.3 µs, and most samples are first touches of memory.
The changes above did not move the join on the EPYC. The bar needs a third of that work off the lock, and nothing that large is separable. The [second protocol](backlog-pipeline.md) remains the likeliest way.

Two guesses about those first touches were wrong, at least on the loaded Xeon. The three variants ran side by side, three times.

| | thousands of operations a second | MB |
| --- | --- | --- |
| as it is | 48.3, 41.2, 43.5 | 196 to 210 |
| receiving, admitting and staging on one thread, which keeps its caches | 46.5, 41.3, 41.7 | 198 to 209 |
| huge pages for the heap and the flat arrays | 48.6, 42.6, 43.3 | 255 to 260 |

## Why `hostile` and `thief` grow the folder more

| `disk_growth_mb` | 4376b9f1, a history that was cached | new, a history that was cached | new, a history built for the run |
| --- | --- | --- | --- |
| `hostile` | 0.09 | 0.33 | 2.76 |
| `thief` | 18.1 | 14.8 | 23.5 |

The middle column is 96742fc5, and the last is 40773081. The difference is all in `tables.db`. A checkpoint writes each changed page to a free slot, and lengthens the file if there is none.
The cached file was 2.5 MB longer than the new one, and did not grow in `hostile` at all. With the new file, the victim grew by its first checkpoint, and so did one of nine bystanders, by 3.0 MB.
So `hostile`'s figure is honest writes, and says whether a checkpoint fell within a run of 20 s. In `thief` the file grew by 64% in the old build, and by 63 to 76% in the new, whose tables are a quarter larger to begin with.
No other file grew more than before, and nothing was changed.

# Joining a long history

## The problem

An empty replica should take in 50,000 operations a second on 8 cores. It took 26,000 to 31,000, on under three
of them. A profile showed one goroutine doing nearly everything in turn, and waiting for the signatures in the middle.

## What was built

- **Signatures are checked while the batch before is admitted and saved** (cf09845). The next step always waits for
  the result, so nothing depends on timing, and the simulator runs the same logic.
- **A full batch does not precompute keys** (1e70a3e). With 40,000 authors the cache mostly missed, a miss
  decompressed the key twice, and the library ignores the precomputed form in batches that large.
- **Saved batches join up** while the tables are busy, and a backlog gathers for up to a second (f8c9dd9, 27047b7).
  Only the last batch is kept in memory; the tables scan the log for the rest (7f3a900). The price: a backlog shows
  up to two seconds late, and a local write during one may wait as long. It also broke a quiet assumption, that every
  commit is shown by itself, on which the heads in `status` relied. A review caught that.
- **A large transaction's pages go to disk on another goroutine**, a few megabytes at a time (5c1a979).
- **A grant's token buckets are found once**, not for each operation (78e08f8).
- **`verify` reads, checks signatures, judges and folds at once**, and `import` reads ahead of its checking (80c0c13).

## Numbers

`bench history --history 1000000`, three alternating runs of each pair, on a 32-core machine with another benchmark on
other cores. The first five changes were measured together, not one by one.

| commit | operations a second | CPU, µs an operation | written, bytes an operation | anonymous MB |
| --- | --- | --- | --- | --- |
| d2a0a59, before | 31,479, 26,475, 26,311 | 92, 107, 107 | 1,042, 1,079, 1,012 | 251, 249, 250 |
| 8815a55, after | 50,190, 31,502, 41,100 | 70, 96, 81 | 704, 860, 770 | 245, 247, 250 |
| 7da0726 | 40,696, 42,379, 41,098 | 79, 78, 78 | 740, 755, 765 | 246, 246, 243 |
| 7c26472, steps of 4,096 and smaller buffers | 44,001, 43,203, 41,948 | 79, 79, 81 | 742, 747, 756 | 245, 244, 247 |

The host took CPU away during the second run of 8815a55. The last row is 5% faster by its median, but the ranges
overlap. I expected it to hold 16 MB less, and the join's peak did not move (a rejoin's fell from 211 to 189), so I do not
know what makes that peak. At 12M the bars for speed and memory are both missed: see docs/benchmarks.md.

## What is left

The step's goroutine was on a core 91% of the time, and its profile is flat: a dozen cache misses an operation, in
tables that have a row for each author, and up to two reads of the log's index.

- **Huge pages** for the heap, tried with a throwaway `madvise` loop, saved 8% of the CPU in one paired run on a
  crowded machine (97 against 90 µs). Not kept: it means guessing where the runtime's heap is, and memory is tight.
- **Larger steps for the tables** would cut the 2,800 bytes an operation that a join of 12M writes. But the file holds two
  versions of every page that a step touches, and is already at 293 of the 300 bytes allowed. Reasoned about, not built.
- Taking the fsync and the assembling of operations off the step's goroutine. Reasoned about, not built.

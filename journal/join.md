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
overlap. At 12M the bars for speed and memory were both still missed.

## The second round

On a busy Xeon the join of 12M now ran at 33,352 a second in 252 MB (5d72f69). A throwaway build printed each step's phases,
and showed two serial stages, of which the slower sets the pace: the step's goroutine at 27 to 31 µs an operation, and the
tables' at 11 to 17, growing with the database. The step's profile was flat. Nearly every line in it was a first touch of some
table that has a row for each author.

Two guesses went first, in one run each at 1M, against 31.3 µs. **Huge pages** gave 27.2 for 15 MB more, and **almost no
collections** (`GOGC=600`) gave 25.4 for 1.1 GB. Neither was enough, so the work had to leave the goroutine, or stop waiting.

| change | what it bought, in µs an operation | how we know |
| --- | --- | --- |
| A large batch is assembled where it is verified, and its old parents' entries are read there too (4bbe85f) | admitting: 21.7 to 13.9 | one run each |
| Before admitting 32 operations, touch what each will need, a table at a time (b17b465) | admitting: 15.0 to 11.0 | on and off in alternate steps of one run |
| The same for announcements, answers and what has been saved (b17b465) | receiving: 6.7 to 5.8; sending: 4.3 to 3.7 | likewise, on a saturated machine |
| The source guesses where the joiner's announcements are in its log (81c2a29) | waiting for signatures: 1.8 to 0.4 | one run each |
| A step of the tables keeps its changes encoded, and the hash is summed beside it (7fa8f8f) | tables, in the second million: 12.6 to 11.1; the peak at 12M, 241 MB to 230 | one run each, with 81c2a29 and others' changes to memory |
| A backlog's own checkpoints put off the timed one (52c0eb4) | it had halted the steps for 0.5 to 1 s in every 17 | gaps in the trace |

Switching a change on and off in alternate steps is the only comparison here that the machine's other work could not spoil.

- **Assembling is serial**, since an id depends on the ids before it. But only the hashing has to wait: each worker reads its 256
  operations' parents, takes its turn to assemble them, and then checks their signatures. Small batches go through the same
  jobs on the step's goroutine, so there is one path, and the simulator runs it.
- **Touching memory ahead** looks like waste, as every lookup is made twice. But a processor can wait for several misses at once only
  if they are close together in the program, and admitting one operation is a long chain of them. One record for each author,
  shared by the log, the ledger and gossip, would have fewer misses and break the packages apart. It was not built.
- **The source was a bottleneck too**, which no profile of the joiner could show. A joiner announces all that it saves, as
  that is its acknowledgement. The source looked each name up by walking the author's chain on disk, for 68 ms in every 8,192,
  and served nothing meanwhile. The joiner's pipeline ran dry, and that showed as waiting for signatures.

The live path was compared with `bench crowd --beside`, three runs of 20 s for each group of commits, in µs an operation
after and before: 141/140, 137/137 and 142/141 for the first row; 150/149, 145/143 and 146/144 for the next two with the
rejoin's changes; 148/152, 138/145 and 147/148 for the two after. So it pays about 1% for touching ahead, and gets that back.

On a quiet EPYC, c1085e8 joined 12M at 79,904, 79,121 and 82,774 a second, in 222, 219 and 221 MB. The one earlier run on that kind
of machine gave 47,428 and 273 (09a9c90). Other changes of the same days, to the live path's memory and parents, are in that too.

## How far the tables lag

During the join an operation showed 1.0 s after it was saved at the median, 1.8 s at p99 and 2.7 s at worst (six million, on a busy
machine). In a rejoin the last one showed after 0.2 to 0.3 s. We left that alone. Readers see a causally closed prefix either way,
acknowledgements and revocations' effect on admission follow the log and not the tables, and the lag is what makes the tables' steps
large: those of 4,000 operations cost about 18 µs each where those of 60,000 cost 10. What it does cost is that a local write
in the middle of a backlog waits for the tables to catch up.

## Two later changes

This section was written afterwards, from the commits. Neither change was measured apart, and it is not known what else was tried.

- **The source tries the next position first** (7a152a4). A joiner lists all that it takes, in the order of the source's log, and finding each entry by its author's chain reads the disk at every jump. This is the idea of 81c2a29, which
  was for the first protocol, and it is now in the log itself. A test holds 2,000 such lookups to two reads for each block of the index.
- **A backlog checkpoints more often while the tables have time to spare** (3020431). If a step of theirs is under 45,000 operations, they are not what slows the backlog. They then checkpoint once they are 16,384 operations
  past the last checkpoint, without waiting for enough dirty bytes. That leaves a restart less to replay.

## What is left

- **The tables are the limit in the second half.** A step of 60,000 operations rewrites about 40,000 pages, and a quarter of its
  time goes on reading them. Other cores could read them ahead. Reasoned about, not built.
- **Larger steps for the tables** would cut the 2,700 bytes an operation that a join of 12M writes. But the file holds two
  versions of every page that a step touches, and is already at 293 of the 300 bytes allowed. Reasoned about, not built.
- **A join waits for its checkpoints**, which bounds that file. While other work had saturated the disk, one ran at half speed.

## Where it ended

At 753c946, three joins of 12 million on a quiet machine ran at 26,302, 28,189 and 28,951 operations a second, in 249 MB, and restarted in a second. The bar of 50,000 is missed.
An operation takes 86 µs of processor time, so the join keeps only about two and a half of its eight cores busy. The first protocol reached 80,000 at c1085e8, on a machine that may not have been the same.
We have not profiled this commit. The steps above that took work off the step's goroutine were written for that protocol, and are the first thing to look at again.

## A joiner's first write

**The problem.** After a join of a million operations over the field's link, the joiner's first write took 12 s and 28 s to reach its source, in two runs on a busy machine. The second write took 0.08 s.
A trace showed why. The joiner's own list names all that it admits, and so all that it has just fetched. That list ran at 20,000 entries a second, was half a million behind when the join ended, and the write came last on it.

| option | |
| --- | --- |
| Leave out what the reader has itself listed, as a leaf does | That is known only of young operations. Not built |
| Have the reader give up a list from which it pulls nothing | Every replica that is behind would then reopen lists, and [guess wrongly where](recovery.md). Not built |
| **The joiner sends `Again`, once, when it has caught up with a long backlog and its own list is unused** | Chosen. The source then finds the list's end in three round trips |

In `TestAJoinersFirstWriteDoesNotWaitForItsListOfTheBacklog` the write took 11.6 s without that, and takes under 2 with it. The real join, run again, gave 0.28 s.
**Left:** the entries that are sent during the join are still wasted, at 8 bytes each. A device that rejoins, and whose own list has not reached its end yet, does not skip.

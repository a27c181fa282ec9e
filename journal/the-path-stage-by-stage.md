# The path from the socket to the tables, stage by stage

## The problem, and the miss

A replica on a sixth of a core can keep up at peak only if an operation takes 80 µs. The bars were 0.6 of caf34bae's processor time and 128 MB in `crowd` at 12 million, and twice its speed in a join.
**The processor's bar is missed by far.** Neither 12 million nor a join was run again after these changes, but nothing below is large enough to meet those bars either.
At 12 million a replica took 155 and 181 MB on the way, on a loaded machine. The plan was to rebuild the path around batches in flat memory. The profile below did not support that, so it was not built, and what follows is a row of smaller changes. [A second try](no-stage-to-remove.md) has the later figures.

Each build ran with its own lab, all three at once and with one seed, on a machine that other work overloaded four times. The run was `crowd --history 1000000 --authors 40000 --seconds 20`, once, and was `ok`.
It took 164 µs an operation at caf34bae, 178 at 9044cead, and 158 with these changes and those of the same hours to steps, saves and links.

## Where the time goes

This is `perf` on `crowd --authors 40000 --seconds 60` at 9044cead, scaled to 130 µs, on a loaded EPYC (Zen 3). Each limit is reckoned from the instructions or the calls that the stage cannot do without.

| stage | µs at 1 million | its limit | what the rest is |
| --- | --- | --- | --- |
| signatures | 14.8 | 12 | 630 multiplications in the field, in batches of about 60 |
| SHA-256 of the 390 parents | 6.5 | 6.5 | |
| eight other passes over the parents: the wire's bitmap, indexes, ids, sorting, two sets, the record, relaying | 15.9 | 5 | 3 to 6 ns a parent each. Samples in two of them fell mostly on first reads of a table |
| parking and waking, and the prev's entry | 5 | 0.5 | a record is assembled 2.4 times, and a chain's first write after a start reads the index |
| decoding the body | 2.3 | 0.5 | six allocations |
| validating and admitting | 10 | 3 | twenty functions, of which none has over 0.7 |
| staging and saving, less the parents | 8.3 | 2.5 | 2.4 more on a real disk |
| the fold, with the state hash | 16.2 | 7 | 7 more at 12 million, in the tree of merge states and in patches |
| lists, frames and sockets | 18 | 4 | 16 links each list every operation |
| the change stream and a live query | 8.9 | 1.5 | see below |
| the collector, the scheduler and the monitor thread | 12.3 | 3 | allocating takes 6.7 more, which is counted in the stages |
| all else | 11.8 | | warming, choosing what to show, and the small callers of the stages |

The limits add up to 45 µs, so the bar of about 75 leaves room for 30 of the 85 that lie above them. Those are spread over a hundred functions.
The stages already pass flat records in batches, with few copies: `memmove` takes 2.4 µs in all, and its largest caller 0.25.

**What a larger batch saves.** With steps of 200 ms and saves of 400, side by side with the usual ones, an operation took 11% less in one run, and 3% less in a run where the load had already lengthened the usual steps.
`BenchmarkFlood -step N` gives the fold alone, on one core, with the four sizes at once: 28.9 µs in batches of 40, 23.7 at 400, 24.0 at 4,000 and 18.2 at 40,000. A step is already sorted by row,
and among 760,000 rows few writes meet until there are tens of thousands. So only signatures were made to get cheaper with the batch.

## What each change gained by itself

| change | before | after | measured by |
| --- | --- | --- | --- |
| [Pippenger's method](../internal/core/sigbatch/buckets.go) from 256 signatures on, in batches of up to 2,048 | 17.6 µs at any size | 14.3 at 500, 11.9 at 2,000 | `BenchmarkCrowd` with 40,000 keys and no hints, the least of 15 |
| The change stream reads a record without its parents | 2.5 µs and 3.1 KB of garbage | 0.2 µs and none | `perf`, and a heap profile |
| Its trail passes on what a search has found of the device's older writes, and looks at four parents first | 10.7 µs | 2.1 | `perf`, one run each with other seeds. It depends on what the device had written |
| **Taken out again,** since five seeds of the slow model's crowded histories then showed a wrong count, for a cause that was [found later](no-stage-to-remove.md). A row's history was filtered as it was read. A stream's first question about conflicts had listed every write of the busiest rows | 1.7 GB of garbage at 12 million, and a peak of 181 MB where the level was 155 | only the inserts, deletes and constrained updates are kept | a heap profile, before only |
| The table of grants is asked only once how it is stored. Rules 4 gave it an index that only SQLite can write, and that answer was not remembered | 4% of the first half of a join | once | `perf`, before only |
| The latest costs of accounts are sorted only for a reader, and the large layers lie outside the heap | 0.5 µs and 600 bytes live; 4.3 MB of heap | 180 bytes; 0.4 MB | heap profiles |
| An operation keeps only its rest, so a record's memory is used again. Its parents are checked as they are sorted | 590 bytes, and a pass of 0.5 µs | about 170 bytes | a heap profile before, and the sizes |
| A long number is read as one word | 204 ns to split a write | 159 | `BenchmarkDecode`, the least of 100 |
| The log indexes its young ids only when one is looked for | 0.2 µs live, and about 0.6 under a join's lock | | `perf`, before only |
| The cache of names is warmed for a batch of entries | 2.5 to 2.7 µs for the entries | 2.7: **no gain shown** | `perf` |
| The lowest bit of a word by `POPCNT`, since `BSF` is microcoded on AMD | 2.9 ns a bit | 1.5 in a loop, but **no gain shown** in a replica | a loop; `crowd` side by side |

Reusing a record's memory brought a bug with it. An empty record became a nil slice, which stands for a full form, so any peer could crash a replica. `TestLiarsNeitherStallNorFillAReplica` found that, and c4afbc51 mends it.

**What rules 4 added** was about 8% in the one run that had caf34bae beside 9044cead. No profile of the two was compared. The two causes that turned up are above: the stream's questions, and the table of grants.

## What did not help

Variants ran side by side in one `crowd`, where copies of one program differed by 1.5%.

| | µs an operation, without and with |
| --- | --- |
| A profile-guided build, from a profile of only 8 s | 152 and 153 |
| `GOAMD64=v3` | 147 and 153 |
| Huge pages for all anonymous memory | 171 and 165, for 44 MB more |
| `GOGC` at 400 | 171 and 147, and in another run 162 and 152, for 90 to 126 MB more. That bounds what less garbage could save |
| [Sorting ids by their rank in a bitmap](experiments/sort-by-rank.patch) | 2.7 and 2.6 in a loop |
| [A set of parents in two halves](experiments/sorter-in-halves.patch), so that no bit waits for the last to be stored | the same samples in `BenchmarkAdmitAndSave` |
| [Parking a record behind a parent that has not come](experiments/park-behind-the-absent.patch), and not behind one that is queued | 2.4 assemblies for each operation, and 2.3 |

Three more were only reckoned. Weights of 83 bits in place of 131 would save 1.4 µs, which is not worth a weaker check. Loading each chain's top at the start would only move 2 µs out of a short benchmark.
Exact ranks for the recent ids would save 3 µs at 390 parents, but need a second path for parents that are still being checked, as most are in a backlog.

## Wrong guesses

- That fewer instructions in the loops over parents would show. Halving a loop's time in a test changed nothing in a replica.
- That the processor had speculative stores turned off, which would have explained that. A loop that scatters was nearly as quick as one that gathers.
- That the collector was slowed by some large structure with pointers. The live heap has 33,000 objects, and no part over 1.7 MB.

## What stands in the way, and what to do next

1. **A join is bound by the step's lock,** which was taken all of the time in a trace of 4 s. Of 70 µs of processor time, 18 are under the lock: 7.2 to validate and admit, 3.6 to find parents, 3.6 to stage, 1.7 for the lists and 1.3 to commit.
   The parts that could leave the lock as they are add up to 2. Twice the speed needs the lists and the search for parents on one goroutine, and the ledger on another, with a reader of the history that is safe between them.
2. **A replica that is behind assembles each record 2.4 times,** which takes about 7 µs more. A parked record could keep the words of its parents that have not been looked at, and be queued only once all are there.
3. **Its batches of signatures stay small,** at about 65, since a batch closes whenever nothing more can be assembled. Only from 256 on are they cheaper.
4. **Garbage is 8 KB an operation,** of which the state hash's AES keys are 1.25, the decoded operation 1, and frames 0.6. The standard library has no way to use a key's memory again.
5. **Memory** at 12 million is 36 MB of the program's file, about 50 of heap for 25 to 34 that are live, and about 55 outside the heap. [No part is large](memory-at-12-million.md).

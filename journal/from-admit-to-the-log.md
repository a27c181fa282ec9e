# From `Admit` to the log: words of parents, records of chains, and warming

## The problem

In `crowd --history 1000000 --authors 40000`, the history, the ledger, the log and the journal took 55 µs of an operation's 228, and made over a third of its garbage.
That is by `perf` on a loaded host, where the released build's 175 µs become about 220. The aim was 12 µs of the 35 that admitting, staging and saving take on a quiet host. **It is missed: they take about 20.**

| µs, on the loaded host | what it was |
| --- | --- |
| 17 | ten passes over the 390 parents, at 2 to 7 ns a parent each |
| 7 | reads of files: the prev's entry (twice), the entry for its jump, and the record of the grant for `SponsorOf` |
| about 12 | some 35 reads of memory that miss the caches, at 0.3 µs each |
| 7 | the save, of which 2 were copying its frames four times |
| 3 | the schema's checks and policies, and the forecast of cascades |

The roofline is about 7 µs on that host. A bare pass over 390 parents takes 0.8 µs, and three are needed: into a set, from indexes to positions, and into the record.
The writes and the fsync take 2.3, the schema's rules 1.5, and eight overlapped misses 0.6.

## What each change gained

`go test ./internal/history -bench AdmitAndSave -benchtime 30000x` ran on one processor, with `GOGC=40` and the folder in memory, three times for each commit, in turns.
The figures are µs an operation: the median, and the range. The host was loaded twice over, so differences under 3 µs mean little.

| commit | change | 390 parents | 128 parents | 12 parents, saves of 2,000 | bytes allocated, at 390 |
| --- | --- | --- | --- | --- | --- |
| 60f95563 | before | 32.1 (31.1 to 35.1) | 24.7 (24.6 to 28.3) | 21.2 (21.2 to 24.6) | 7,400 |
| 3f510e69 | The journal reuses its buffers, and the log's end is two buffers and not one that is copied | 29.5 (25.0 to 34.4) | 25.3 (19.6 to 30.0) | 22.8 (21.9 to 26.5) | 4,300 |
| 35d09eb4 | One record for each chain in the history, and one in the log with its top's entry; validation takes parents a word at a time; the window's records are reused | 19.4 (19.3 to 21.5) | 17.4 (15.8 to 17.9) | 16.7 (15.8 to 17.7) | 1,090 |
| 07a045f6 | Parents are mapped in one pass, and encoded and checked in another; accounts are found by chain; a grant knows its payer | 18.4 (15.1 to 18.5) | 13.1 (13.0 to 14.5) | 14.8 (12.5 to 16.8) | 1,090 |
| 460b9ae1 | none of these: the [narrower frontier](stripes.md) came in between | 19.7 (18.3 to 22.2) | 16.1 (13.9 to 16.7) | 14.6 (13.4 to 15.2) | 1,150 |
| 1a5eefa6 | Warming, and the index of ids in batches | 16.6 (15.6 to 21.3) | 11.2 (11.0 to 12.6) | 11.8 (11.2 to 13.3) | 1,050 |
| d365c549 | [Less memory](memory-at-12-million.md), and the last grant is remembered | 16.7 (16.0 to 18.9) | 13.1 (12.6 to 14.5) | 11.8 (8.4 to 13.5) | 930 |

A save of one operation went from 35 µs to 23, apart from its fsync. In a longer run at a quieter moment, the join's column was 6.6 µs, which is 150,000 a second.

The whole replica ran beside the earlier build in one `crowd`, once each. The first two changes gave 209 µs against 226, and the first three 194 against 215, with the collector at 12.6 against 18.5.
Those builds also had quicker sorting and decoding of parents, from other work. Warming took 1.5 µs from the 10.3 of a real join's admitting and staging.

## The decisions

**Parents are the words of a bitmap.** For each 64 operations the history keeps which are ordinary, which of those are deepest, and which are not in the log. So choosing the parents that validation needs
fell from 2.2 µs to 0.3, and finding the covered heads from 1.4 to 0.4. The frontier and the leftovers go by words too.

**One record for each chain in each layer, and not one for all.** A single record would have the log, the authority and the history write one structure, with three rules for rolling back.
A cache of each author's grant and sponsor in the ledger was reckoned at 1.5 µs for 3 MB, and a stale entry would change a verdict. Neither was built. Warming gains as much for no memory, and cannot change a result:
it reads the records of 16 operations in short loops, so that their misses overlap. Go has no prefetch, so these are real reads that `runtime.KeepAlive` preserves.

**The log keeps each top's entry and its next three jumps.** An entry's jump is its prev's jump's jump for half of all operations, and that entry is old. Keeping three leaves a read for about one operation in sixteen.
They are filled on each chain's first write after a start. Loading them at the start would flatter a short benchmark by 2.4 µs, and cost every start the same reads. [The checkpoint has since been given them](no-stage-to-remove.md), which takes no reads.

**Finding an operation by its seq** used a slice for each author: 4.4 MB of heap with the other tables, and an allocation now and then. Now each operation has the distance to the one below, and only a long climb is remembered.

**The change stream looks at twelve parents.** It needs the last own write in each operation's past. A parent has seen nothing later than itself, so the latest few nearly always settle that. Decoding them all took 3 µs.

## What failed

- **Huge pages for all flat arrays** gave 205 µs against 207, for 57 MB more in the crude form that was tried. We had blamed the misses on page walks.
- **Decoding gaps from a 64-bit word,** seven at a time, took 1.5 to 1.8 µs against 1.2 to 2.0. The compiler spills its variables. It is in 460b9ae1.
- **Unrolling, pipelining or accumulating** the loop that sets the bits gave 0.6 to 1.0 µs, as the plain loop does, and accumulating took 2.5 µs on unsorted input. These loops are bound by their 15 to 25 instructions.
- **Looking at four parents, and only for the latest own write,** hardly ever sufficed. A device among 40,000 had mostly last written before its start, and so nothing was known to have seen that.
  The first mend skipped parents that were old but among the twelve, and a test of the bounds caught it.
- **Fewer parents gain little in `crowd`:** 34 µs at 128, and 35 at 390, in separate runs. The lab spreads them over the same 30 words, and each word is a miss or two in each pass.

## Where the rest goes

These are µs of 162, in `crowd` on the loaded host, in its first half minute. Everything costs about half as much again as in the benchmark above, since a step begins with cold caches.

| µs | |
| --- | --- |
| 7.3 | the three passes over the parents, and the frontier |
| 5.4 | the save: 1.3 for the fsync, 1.1 for the writes, and the rest for the heads' list and checkpoints |
| 2.4 | the schema's rules, and the forecast of cascades |
| 1.5 | warming |
| 1.2 | sponsors and their shares |
| 1.0 | reads for jumps, mostly on a chain's first writes after the start |
| 5.7 | nothing over 0.9 |
| 10 | outside the aim: the parents' ids (2.5), each chain's first prev (1.4), records for relaying, `Wanted`, bookmarks, and merging the runs of ids |

The pass from indexes to positions would go if the log were in the order of admitting, and the encoding if a record held raw words. The first changes what a position promises, and the second can triple a record's parents.

## The journal's bytes

A save's frames are written to the log, and twice to the journal, so that [one fsync](one-journal.md) is enough. Commit 5fe73656 fsyncs the log instead for a save of over 8 KiB, and the next commit takes that back.
Side by side in `crowd --parents 128`, it wrote 1,523 bytes an operation against 1,952, for the same processor time (157.5 µs against 157.3).
It is not kept. At peak nearly every save would wait for two fsyncs again, and among 100 replicas on one disk, fsyncs have decided the p99. That run was not made for this variant.
A quiet member's saves are too small for it to matter. Most of their cost is the fsync: 22 of the 41 µs that a commit of one operation takes in the benchmark, with 6 for its four writes.

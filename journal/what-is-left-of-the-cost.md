# What is left of an operation's cost

## The problem

With the new sync, `field` took 2.1 to 2.3 signature checks an operation against a bar of 2, which left 100 replicas too little of one machine. `crowd` at 12 million took 3.0 to 3.5 against 2.5, and 188 MB against 128.

## How it was measured

With `perf`, and with variants side by side in one `crowd --beside`. Two copies of one program agreed within 0.5% there. Runs one after another did not: the same work took 108 µs on a quiet host and 235 on a
busy one, while a signature check took 50 µs on both. Arithmetic slowed by a fifth, and everything that waits for memory doubled. **Compare only within a row.**

| µs an operation, with 390 parents | 100,000 operations, 1,000 authors | 12 million, 40,000 authors |
| --- | --- | --- |
| the tables | 27 | 66 |
| finding the parents, and the id | 23 | 28 |
| signatures | 19 | 21 |
| validation | 13 | 18 |
| appending to the log, with its fsync | 15 | 22 |
| links and lists | 15 | 16 |
| the change stream | 6 | 27 |
| a live query, local writes, garbage and the rest | 21 | 21 |

About 40 µs of the first column is spent on each parent, in fourteen passes of 1 to 3 µs and one SHA-256 of 8.

## What helped

| | before | after | commit |
| --- | --- | --- | --- |
| Telling that nobody has seen an own write, without a search | 21 µs at 12 million | 0.5 at 100,000; 4 to 12 at 12 million, on a busy host | 8d6a900, 329ebd5 |
| One term of a batch for each key | | reasoned: a sixth of the multiplication with 100 authors, and nothing with 40,000 | 1ea60d5 |
| 40 s of the log's index in memory only while a writer lags, and fewer ids | 114 µs, 117 MB | 113 µs, 103 MB | df4f3f3 |
| 4 MB of pages that keep changing, not 8 | 220 µs, 110 MB | 222 µs, 102 MB | df4f3f3 |

The first was a bug. The change stream tells a writer when a concurrent write beats its own, and bounds what each operation has seen so as to spare a search of its past. One parent that it had
forgotten spoiled the bound for every descendant. Our first cure read the log for each such parent, which cost 55 µs when writers lagged.

## What did not

None of these was committed, as each is a flag, a constant or a few lines.

| | µs an operation, without and with | |
| --- | --- | --- |
| A profile-guided build | 108 and 108, in the step and the saver | `GOAMD64=v3` added nothing |
| Huge pages for the heap | 134 and 129 | 6 to 15 MB more |
| Tighter loops over the parents, in four of the passes | 112 and 111 | the first form was 3 µs slower: a struct of five words was copied through the stack |
| A row cache of 4 MB, not 8 | 113 and 117 | 4 MB less |
| 6 MB of cache in SQLite, not 2 | 222 and 227 | |
| Not saving a row's state as soon as it is first read | 222 and 220 | 5 MB more |
| `GOGC` at 25 for a large heap, not 40 | collection 7 and 14, on a busy host | 17 MB less at 12 million, which still misses |

We expected the loops over parents to give 8 µs. They are at 3 to 5 ns a parent already, and only removing a pass would help.

## The misses

**The processor at 12 million** is 173 µs against 146. The tables are the difference: an operation reads two or three pages from the file, and patches two. About 20 µs of that is for merge state, which a write that is
newer than everything on disk need not read at all: see [tables-at-12-million.md](tables-at-12-million.md).

**Memory at 12 million** is 188 MB, and 240 without `TuneRuntime`. The program's own pages are 25 MB and the live heap is 100, of which no part is large: 14 for grants and accounts, 12 for rows, 12 for the map of pages and its versions, 12 for
pages, 11 for the log's index, 10 for chains, 8 for keys as curve points, and 4 each for members and lists. The bar needs a live heap of 65 MB, or 45 in an app that leaves the collector alone. Smaller caches would give half of that, and
cost 10 µs. The rest needs one record for each author, outside the collected heap, in place of an entry in each of ten maps.

**A search that remains.** A stream that has just been opened knows nothing of what earlier operations had seen. So when a write beats one of this device's from before then, it searches, for up to `WatchedPast` operations.

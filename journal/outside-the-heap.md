# Memory outside the collected heap

## The problem

`crowd --history 12000000 --authors 40000` took 214 MB against a bar of 128, and 290 in an app. The live heap was 100 MB, nearly all of it arrays and maps that last as long as the
process. Go lets garbage gather in proportion to the live heap, so each of those megabytes took 1.4 under `serve` and 2 in an app, whose settings a library must not touch.

## The options

| | |
| --- | --- |
| A lower `GOGC` | 17 MB less for twice the collection ([what-is-left-of-the-cost.md](what-is-left-of-the-cost.md)), and nothing for an app |
| The library collects by itself as the heap grows | Not built. It would tune the app's runtime by another door, and cost in proportion to the app's own heap |
| Mappings that their owners free | Not built. Snapshots of the log and of the grants share arrays with their writer, on other goroutines, so a mistake would be a read of freed memory |
| **Mappings that the collector frees** (6eafa50) | An array without pointers gets a mapping from 128 KB on. A small object in the heap stands for it, and every copy of the array points at that |

The last is `internal/core/flat`. A snapshot is a copy of the array, and keeps the mapping alive as a slice would. What is left to get wrong is a pointer to an item, which does not.
On Windows and under the race detector every array stays in the heap, so the code is the same there, and only the saving is lost.

The collector does not count mappings. A review found that dropped ones could pile up without bound, so a collection now starts whenever they have doubled (b06e17e).

A closed `DB` whose handle was kept held its whole replica: ten empty ones kept 171 MB of address space. `Close` now leaves a stand-in, and starts a collection.

## What was moved, and what was dropped

Resident megabytes in that benchmark, with `mincore` for the mappings. A mapping is returned only at the next collection, so growing one costs both sizes for a moment.

| | MB | commit |
| --- | --- | --- |
| grants and accounts | 9 | 6eafa50 |
| the log's keys, chains and young ids | 7 | 39f52b0 |
| each link's list, the names of chains, and the members | 8 | c94d809 |
| the map of pages, their cache and the cached rows | 22 | 7a8a437 |
| pages that keep changing, and five smaller arrays | 10 | a1589ee, ec7e284 |
| **dropped:** 40,000 keys as curve points, of which 8,192 are kept | 6 | e738847 |
| **dropped:** the last entry of each chain, which 39f52b0 had added | 4 | e738847 |

Side by side for 100 s, an operation took 165 µs with both caches, 160 without the first and 162 without the second. That is noise. A miss should cost 4 µs and 1.5, but the caches were cold in the processor, and
so not much cheaper than the work.

The bar is on the peak, and three things made peaks.

- **A merge of merge states** held a whole shard, as bytes and twice more as entries. It now holds a block of each run (d7efb49). `BenchmarkFlood` also makes a third less garbage, and writes 652 bytes an operation in place of 768.
- **A list's ring** holds 62K entries in 64K places. One stall doubled it for good, on every link. Large rings now grow by a quarter (96dffd6).
- **A checkpoint of the log** grew its 3 MB by degrees.

## Where it stands

At 7e4cbaa, in three runs each, `serve` peaked at 141 to 142 MB and an app at 158 to 159, so both still miss 128. About 28 MB of each is the program's own file, mapped and shared between processes.
Without that they are 114 and 131. An operation took 173 and 166 µs, on a busy machine where a signature check takes 45. That is 3.8 and 3.7 checks, against a bar of 2.5.

## The processor

Nothing that we tried here was worth more than a twentieth. Compare only within a row: the variants ran side by side, six on three cores, and copies of one program differed by up to 3%.

| µs an operation | without | with | |
| --- | --- | --- | --- |
| Hardly any collection (`GOGC` 500) | 126 | 119 | 128 MB more. So all of garbage is worth 6% |
| `GOGC` 100 | 126 | 121 | 12 MB more |
| One thread, not two | 126 | 120 | steps then wait for saves, and grow longer, which may be the whole gain |
| Huge pages, wherever memory is dense | 133 | 134 | 280 real replicas, one run after the other, on a host that had slowed by 5% in between. Not committed |
| Signatures in eight lanes of AVX-512 (e5e2fc0) | 21 | 11 | for the signature alone. Removed (0355b81): it is assembly, and the system is written in Go |

8d9ee76 pads a batch of 40 signatures or more with empty terms, so that the library picks Pippenger's method. It makes more additions than Straus's at that size, but is faster with AVX2, and makes a seventh of the garbage.

A profile of 300 real replicas agreed with `crowd`: signatures 15%, the tables 18%, the kernel 18%, and no function of ours above 1.1%. The same fold takes 22 µs when it runs alone and 31 between steps. We believe that the rest is likewise
the price of cold caches, which only longer steps lower, but these machines have no counters with which to show it.

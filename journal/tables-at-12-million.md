# Tables that do not write a page for each row

## The problem

At 12 million changes a replica wrote over 7,000 bytes to disk for each operation, or 52 GB an hour, and nearly all of that was the tables. The database has 190,000
pages, and an operation changes two: the app's row or index, and the row's merge state. Five in six of those have not changed lately, so no cache or later checkpoint helps much.
[page-store.md](page-store.md) had recorded the miss. The aim was 2,000 bytes for the whole replica, and 25 µs for the tables.

## Two ways, both built

1. **Pebble under SQLite's virtual tables** (659804f, removed in 3a0e682). A row is one record, which is its merge state, and a virtual table decodes it. This is its best case:
   no write-ahead log, state hash, cascades or ordered keys, and 16 MB of cache.
2. **Patches in the page store** (86c08b1). A page is written as its difference from its last whole copy, and the patches of many pages share a block.

Both folded the lab's history of 12 million, the last 400,000 in batches of 40. These are single runs on a shared machine where a signature check takes 50 to 58 µs. Bytes repeat within
a few percent, and times are good to about 20%.

| | before | Pebble | patches |
| --- | --- | --- | --- |
| bytes written an operation | 3,881 | 1,610 | **953** |
| CPU an operation | 54 µs | 48 µs | 55 to 58 µs |
| joining, wall time an operation | 18 µs | 29 µs | 18 µs |
| size on disk | 816 MB | 461 MB | 1,205 MB |
| opening | reads the map | 387 ms | reads the map |
| a row by its key | | 14 µs | 5 µs |
| a group's 50 busiest supplies | | 129 µs | 67 µs |
| a sum over 760,000 rows | | 1,166 ms | 112 ms |
| a join of three tables, for one group | | 1,104 ms | 11 ms |
| a join of all shelters and supplies | | 5,017 ms | 317 ms |

The first column is lower than a whole replica's 7,000 because the benchmark skips a checkpoint while the last is being written. Pebble took 1.9 s to cancel 50,000 operations.

Patches won. They write less, and the app's tables stay real ones. Virtual tables take no upsert, trigger, `UNIQUE`, foreign-key action or index, all of which the writer
now leaves to SQLite, and we would have had to write each again. Pebble's gains are the size on disk and a library in place of our own storage.

## How patches work

A patch is always against a whole page and replaces the last patch, so a read costs two calls at most. Beyond 1 KB the page is written whole again. A chain of small patches would write
less, but cost a call for each link. Patches average 235 bytes, and about one page in fourteen is written whole. The differ knows nothing of SQLite but that a cell pointer has two bytes, and the checksum
is of the page after patching, so a bug in it shows as damage and the tables are rebuilt.

A block is free once all its patches have been replaced. Nothing compacts blocks, so the file is larger, by one block a page at the very worst.

## What failed

- **The first version cost 75 µs.** It made each patch when the page left a 4 MB queue, read the base again to do so, and found versions through a map. It also read 1.3 interior pages an operation,
  since every leaf pushed one out of SQLite's cache. Now a page that has not changed lately is patched as it is published, against the base that was just read, and interior pages have a cache
  of their own, which left 0.09 such reads. The index of keys became one of hashes, and states are padded so that they grow in place (6ffd4e9).
- **Patches made small databases slower,** by 10 µs at 500,000 operations, which is the size of most runs. There the same pages change again and again, and the system absorbs the writes. So
  a database under 64 MB writes whole pages, and what the interior pages do not need goes to pages that keep changing (7a14145). Those were worth 5 and 9 µs, in runs side by side.
- **Probing for matches at every third byte** saved a tenth of the differ's time and made patches 23% longer. The differ waits for memory, not for arithmetic. Not kept.
- **A larger cache in SQLite** (6 MB for 2) was slower. A row cache of 16 MB saved 3 to 6 µs, and was not kept for want of memory.
- **A failed fsync** may lose what was written ahead of it, and a later one then succeeds. Pages that were written ahead always had this hole. The crash tests now write ahead too, and the store writes such blocks again.

## A miss: the time

The tables take 35 to 37 µs at 600,000 operations and 55 at 12 million, not 25. The profile is flat: at 12 million a third is reading two pages an operation, a fifth making patches, a quarter SQLite, and the rest merging
and hashing. Over half of the page reads are for merge state. The next thing to try is not reading that at all for a write that is newer than everything on disk, and merging such writes into it later, in order.

## Later: merge states in an LSM tree

This section was written afterwards, from the commits and from later measurements. It is not known what else was tried.

A B-tree reads and writes a page for each key that it changes. So the merge states moved to a log-structured merge tree (a077bd8, `internal/store/lsm`). A batch is written as a run of full
blocks, and a Bloom filter spares most reads for a key that is absent. The tree is sharded by a salted hash, so no merge is long and none runs in the background.
The first version merged a whole shard in memory, which was the peak of the heap. Runs are now merged a block at a time (d7efb49).

These are medians of three alternating runs of `BenchmarkFlood` at 12 million, on one core of a shared machine. Each change is below its parent.

| commit | CPU, µs an operation | written, bytes an operation | garbage, bytes an operation | longest batch, ms |
| --- | --- | --- | --- | --- |
| c94d809 | 39.3 | 967 | 2,522 | 28 |
| a077bd8, the tree | 31.5 | 1,025 | 3,334 | 72 |
| 1b5f49b | 32.4 | 1,003 | 3,074 | 66 |
| d7efb49, a block at a time | 31.9 | 1,013 | 2,452 | 52 |

The tree saves a fifth of the time, which still misses 25 µs. It writes 6% more, and its longest batch is longer. The message of d7efb49 also reports fewer bytes written, 652 for 768,
on a history whose size it does not give. That gain does not show at 12 million.

This does not reverse the result against Pebble. Pebble held the app's rows, so queries went through virtual tables, and that is where it lost most. This tree holds only merge states, which queries do not read.
Its blocks are rows in SQLite, so they share the transactions, snapshots and checkpoints of the app's tables. No measurement of Pebble for the merge states alone is known.

## A miss: three joins, and now one

`BenchmarkQueries` ran nine queries beside plain SQLite on the same rows, and took the better of SQLite's times with and without statistics. Six took 0.6 to 2.4 times as long. Three joins over whole tables took 3.4, 4.0 and 5.2 times. A later run, at df4f3f3, gave 3.7, 4.2 and 4.8.

We guessed that statistics were missing, and measured them from the rows (4552c4f). That made it worse: three joins became 10 to 29 times slower than plain SQLite, and it was removed (e6ec27f). The cause is that a table with a composite key is
stored `WITHOUT ROWID`. Every index then holds the whole key, the planner prefers such indexes, and it underrates the second lookup. Storing rowids would give plain SQLite's tables and so its plans, and cost 1 to 7% more time in the fold. We did not,
because a query without `ORDER BY` would then list rows in a different order on each replica, and a rowid that means nothing elsewhere could be read.

**Statistics that follow from the schema did help** (f763f0c). The rest of this section was written afterwards, from that commit and from later measurements. Measured statistics would differ between replicas,
and so would the order of a query's rows. These are the same everywhere, and correct two of the planner's defaults. A parent is taken to be an eighth the size of its children. And a range of the primary key is taken
to be as selective as an index that ends with that key.

These are the ratios to plain SQLite at 7e4cbaa, at 12 million, as medians of three runs. The bar is 3. The commit was not measured apart from the others since df4f3f3.

| `all` | `staffed` | `stocked` | `scan` | `sites` | `mine` | `point` | `three` | `group` | `board` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **3.79** | 2.83 | 1.57 | 1.46 | 1.31 | 1.05 | 0.95 | 0.87 | 0.84 | 0.75 |

**`all` still misses,** at 4.04, 3.79 and 3.79. It sums by group the supplies of every shelter with a capacity over 700. It takes 251 ms, where plain SQLite takes 66 without statistics and 792 with them.
The order of the join is not at fault: like plain SQLite without statistics, it scans the shelters and searches `supplies_by_shelter`. That index lacks `quantity`, so each supply needs a second lookup, by the composite key here
and by rowid there. That is the likely cause, but no profile has confirmed it.

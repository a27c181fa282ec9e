# The page store: SQLite on copy-on-write snapshots

## The problem

The tables take a commit every 50 ms, and a whole replica may write 1,500 bytes to disk an operation.
SQLite's write-ahead log writes every changed page at every commit, which measured 7,300 bytes a row.
Holding one transaction open for seconds would save that, but then no reader would see the rows. The
tables are only a cache of the log, so they may lose seconds in a crash, provided that they stay whole.

## Options

1. **SQLite's WAL**, checkpointed as rarely as ours. Built, as `BenchmarkWriteWAL` (1cfead4).
2. **A file system of our own under SQLite, with shadow paging.** Built (2cc8d55), and chosen. Commits go
   to memory. A checkpoint writes each changed page once, to a free slot, and then switches a root.
3. The same, but checkpointing in place behind a journal. Only reasoned about: it writes each page twice,
   and must copy out whatever an old reader still needs.
4. Snapshots as a persistent tree of garbage-collected pages, like the driver's `vfs/mvcc`. Only reasoned
   about: each commit would leave a few hundred 4 KB buffers to the collector. Chains of versions, with
   counted snapshots, say exactly when a buffer or a slot is free.

The benchmark writes each row to two tables, 100 rows a commit, Zipf 1.1, 18% inserts. It checkpoints after
40,000 rows, or at 32 MB dirty. Bytes are `write_bytes` in /proc, on ext4 and Linux 7.3. The machine was
shared and busy, so times are good to about 30%; the bytes repeat within 0.1%.

| 120,000 rows written, one run | 24,000 rows held | 1,200,000 rows held |
| --- | --- | --- |
| WAL | 7,315 B, 29 µs a row | 9,881 B, 43 µs |
| shadow paging, as first built | 175 B, 11 µs | 10,447 B, 36 µs |

## What failed: large writes

The last cell was a surprise, as we had handed the kernel only 3,266 bytes a row. We joined adjacent slots
into writes of 64 KB, to save calls. Our reading is that Linux caches such a write as one large folio, and
counts the whole of it when one slot is reused; we did not measure what reached the device. One call a page
(00aaa12) removed the excess, was no slower, and is less code.

| 240,000 rows written, median of 3 | 24,000 rows held | 1,200,000 rows held |
| --- | --- | --- |
| 4 KB pages, 64 KB writes (1cfead4) | 224 B, 16 µs | 11,815 B, 47 µs |
| **4 KB pages, 4 KB writes** | 224 B, 16 µs | 3,465 B, 45 µs |
| 8 KB pages | 220 B, 14 µs | 7,088 B, 53 µs |
| 2 KB pages | 229 B, 15 µs | 2,923 B, 37 µs |
| 1 KB pages | 252 B, 17 µs | 2,239 B, 37 µs |

## The page size

Other sizes were built by changing `pages.Size`. Small pages gain less than their size suggests, since the
kernel still writes 4 KB around each. With the real fold on top (`BenchmarkFlood` in tables at 00aaa12,
2,000,000 operations, two runs) their gain in time was gone:

| page | bulk, µs an operation | live, µs | file, bytes an operation |
| --- | --- | --- | --- |
| 4 KB | 28.3, 26.6 | 51.7, 50.6 | 97.6 |
| 2 KB | 30.7, 28.7 | 54.4, 54.8 | 98.0 |
| 1 KB | 41.1, 39.0 | 74.5, 72.1 | 108.7 |

We had guessed that 2 KB would win. We kept 4 KB, at which no two slots share a disk block, so a torn write
cannot harm a saved page.

**A miss.** On a large database most cold rows cost a page each, and 3,465 bytes a row is over the budget. No
page size mends that. It would take writing rows back later and in key order, above this layer.

## No journal

SQLite's rollback journal copies each page before its first change, which for a revocation on a large
database could be hundreds of megabytes (reasoned, not measured). A transaction's pages are in a layer of
their own anyway, so dropping that layer is the rollback. The price is that there are no savepoints, and a
statement that fails half way takes its transaction with it.

Large transactions, past views and sorts spill to free slots of the same file. No root points at those, so a
crash frees them.

## Other figures

Opening 1 GB takes 7.5 ms with a warm cache: it reads only the map, 8 bytes a page. In memory a page costs 32
bytes. The file is 1.15 times its data in the large benchmark, and 1.9 times in the small one, where nearly
every page is replaced between checkpoints.

The crash tests cut the power at every write and sync, and fail each in turn. They were seen to catch a
missing sync before the root, a missing sync at Open, and the reuse of slots that a failed root may point at.

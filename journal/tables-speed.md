# Where the tables' time goes

## The problem

Folding operations into SQLite is the largest serial cost in a replica. The aims were 10 us an operation in bulk
and 20 us in live batches of 100. All figures are from `BenchmarkFlood` on a machine that other work kept busy (load 8 to 100
on 32 cores), one run each unless two are given. Variants on one line of a table ran at the same moment.

## The shape (0bbf11b)

The app's tables hold only rows that show, so queries need no filter. Merge state is apart, as one blob a row, behind
a write-back cache of 8 MB. A batch is sorted by row, so a row costs one statement however often it was written.
Children that show are found through the app's own index, and only hidden ones are listed by parent, which spares
every ordinary insert one more B-tree.

Values are stored twice, in the blob and in the app's table. Reading them back from the table or the log would
save disk, but cost a look-up on every miss; and as it is, a table can be made again from the blobs alone when
concurrent schema changes reorder its columns. Reasoned about, not built.

## What was tried, at 1M operations

My guess was that SQLite's page cache was too small. It was wrong. With 32 MB instead of 4, misses in bulk fell from
1,103,000 to 125,000 and the time did not move (20.2 us against 20.3). The profile is flat and looks like memory
latency: about 1.8 statements an operation, at several microseconds each. So the cure is fewer statements on the
one goroutine, not cheaper ones.

| change | bulk us/op, before and after | kept |
| --- | --- | --- |
| SQLite cache of 1 MB | 21.3, 20.2 | no: noise |
| and pages of 2 KB | 20.2, 21.2 | no |
| row cache of 32 MB | 19.0, 16.0 | no: the memory is wanted elsewhere |
| state in order of first write, behind an index of keys (5dfd642) | 18.7, 19.0 | yes, see below |
| four more cores load, merge and hash rows, and a row whose foreign keys did not change skips its parents (b86e238) | 18.1, 14.5 | yes |
| batches of 32,000 instead of 4,000 | 12.7, 8.9 | the caller's choice |

The first three were local edits and have no commit. I expected much from 5dfd642, as new rows then share a page and
interior pages are small, and it gained no speed. Compared again later on the lab's history, it wrote 8% less in live
traffic (2,124 against 2,315 bytes an operation) and flushed faster (24 and 28 ms against 38 and 34), so it stayed. The other
layout is in 43afea9.

Write-back had a cost that the averages hid: flushing ten seconds of live traffic stopped the tables for 87 ms.
Small batches now save a row at once if it was not cached (d2d4b7e). CPU stayed the same (24.1 and 25.2 us), and the
flush fell to 24 ms.

The lattice hash costs 1.5 us a row, twice for an update. Netting it across batches, so that hot rows are hashed
only when someone asks, could save about a microsecond an operation. Not built.

## Where it stands

| history | bulk us/op, batches of 4,000 | live us/op | written in live traffic, B/op | file, B/op |
| --- | --- | --- | --- | --- |
| 100,000 | 6 to 7 | 17 | 500 | 66 |
| 1M | 12.7 | 25 | 2,340 | 110 |
| 12M, the lab's history, batches of 8,000 | 20.9 | 35 | 4,770 | 75 |
| 12M | 28.7 (36.2 at 43afea9) | 26 | 5,530 | 80 |

"Written" is with a checkpoint every 20,000 operations. The file includes the free slots that copy-on-write leaves,
which weigh most at 1M; the benchmark does not wait for a slow checkpoint as a node does, and with batches of 32,000 its
file reached 126 B/op at 12M.

Both aims are missed from 1M on. At 12M a quarter of the time is reading pages and a quarter is flushing the cache for
checkpoints, which are frequent because nearly every cold row dirties pages of its own; the join had written 13 GB
after its first two minutes. The next things to try: let the page store move published pages to disk
without a checkpoint, so that a join need not flush so often; and, for a replica that starts empty, sort the whole
log by row before writing any table.

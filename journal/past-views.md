# One row of a past view

**The problem.** Every query with `at` or `from` built the view's tables, and threw them away. `bench calls --parts past` reads the view that is
halfway through a million operations. One row took 7.7 to 9.9 s, and so did the next. Of that, 1 s went on finding which operations are outside
the view, and the rest on cancelling half a million of them in a fork of the tables.

**The limit.** The writes to a row of `supplies` and to its shelter fold in a few milliseconds. Which operations are
outside the view is stored nowhere: only the later operations' parents tell, and reading those takes over 1 µs each, or 0.6 s of one core.

## The options

| | first row | next row | |
| --- | --- | --- | --- |
| as it was | 11.2 s | 9.0 s | |
| keep the view's tables | as before | 2 to 3 ms | taken. Measured as a row after a scan |
| fold only what bears on the row | 0.89 s | 13 ms | taken, with the view's verdicts kept. All but 10 ms was the walk |
| and read the later operations on four cores | 0.54 to 0.71 s | 7 to 14 ms | taken |
| fold only the tables that the query names | | | not built. It must still decode every live operation, and fold all of the parents' tables |
| cancel only the row's own writes, in a fork of the present | | | not built. Other rows' merge states would disagree with the verdicts, and a cascade visits those |
| virtual tables that compute a row when SQLite asks | | | not built. Joins would work, but affinity, collation and order would be a second implementation |

Those are single runs on a busy machine. Alternately on a quiet one, three runs each: the first row went from 7.7, 8.5 and 9.9 s to 0.51, 0.54 and 0.61 s,
and the next from 7.3, 8.1 and 9.4 s to 10, 12 and 18 ms.

## How it works

What a row shows depends on the verdicts, and on the writes to the row, to the UNIQUE values that it has had, and likewise to the rows that it has pointed at.
The present merge state lists those. `PastRow` hands just their operations to the ordinary fold, on blank tables. `SoleRow` decides from a query's words
whether one row is enough, and says no in any doubt. So does `PastRow`, for a row with a cause or a settlement, or a view with another schema.

Each single row is charged against the cost of building the whole view, which is built once that is spent. So a recent view is built whole at once, and
a loop over all keys costs at most twice what it must.

The scenarios now ask past views for rows by their keys, and compare those with the model. With the parents left out of the search they fail, and so they do with the UNIQUE values left out.

## What it costs

Two views are kept, for 30 s after their last use. Each holds up to 4 MB of pages in memory, the rest in free slots of `tables.db`, and the old versions of the pages
that change meanwhile. Queries on one view take turns while a part of it is built.

## Wrong guesses

- The walk allocated a list of parents for each operation, which looked like its cost. Reusing the lists took it only from 0.96 to 0.88 s, and was taken out again. The time is in reading and decoding frames.
- A live query on a past view was meant to sleep until a verdict changed. It compared the present generation with the past view's, which is never equal, and so built the view again after every operation. It now sleeps.

## What is left

A scan of the halfway view still takes 6 to 8 s the first time. A row whose parent has tens of thousands of writes pays for them at each query for another key.
Any grant ends a kept view, though few could change it. Keeping the log's heads every few thousand operations would end the walk.

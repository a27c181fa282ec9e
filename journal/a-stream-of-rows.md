# A stream of rows that stores nothing

**The problem.** A trial deployment fed PostgreSQL from `/v1/changes` and `explain`. It kept a deleted evacuee's medical row, a deleted task's assignment, and a bed that a `UNIQUE` had hidden, and nothing said so.
Those calls tell of operations. What an operation does to the rows is known only to the fold. A live query of a table of 300,000 rows failed with `too_large`.

**The rule.** A stream holds the snapshot that its reader's copy equals, and sends the difference from that to a later snapshot. The fold lists the keys of the rows whose hash it changes, and those rows are read from both snapshots.
If the list does not reach back far enough, or the schema has changed, whole tables are compared. A bookmark is a position and the hash of the rows.
To resume, the fold rewinds a private copy of the tables to that position, as for a past view, and lists the keys that it touches on the way. If the copy's hash is not the bookmark's, the stream is refused.

So the list can only be too long, which costs time, or too short. It sits beside each call of `rowHash.note`, and `clearHash` forgets it.

## The options

Only the last was built. The others lost by reasoning, so they have no numbers.

| option | why not |
| --- | --- |
| Keep the rows' values in a ring in memory | Each restart of a hub would cost a whole new copy. A slow reader would cost memory for each value |
| A stored table of the position at which each key last changed | A write for each row, and a switch that must be set beforehand. It is also wrong: after a crash the fold replays *net* changes, so a row that came and went since the checkpoint is never touched, though a reader has seen it |
| A log of row changes, saved with each save | Rows are folded after the fsync, so it needs a second fsync, and a rule for how long to keep it. It would keep deleted rows too |
| Compare the snapshots' pages, with no list | Needs a second reader of SQLite's B-trees, and their pending edits |
| **The fold's keys, and rewinding** | Chosen. While no stream is open, it costs one load and two stores for each row that changes |

A bookmark has no digest of the log, unlike that of `/v1/changes`. The hash says all that matters, and lets a reader move to another replica that has the same rows.

## What the tests found

`TestACopyEqualsTheTablesAtEveryMark` passed its 40 seeds at the first run. It allows no refusal, so it also checks that a past view of any prefix of the log has the hash that the tables had then, across revocations, withdrawals and migrations.
Each of the fold's hooks was then taken out in turn. Without the one in `clearHash`, the first four stories still passed, since a changed schema has whole tables compared anyway. It matters when a rewind starts from an empty copy, which now has a test.

## A wrong guess

I wrote an escape for NUL in the mirror, since PostgreSQL cannot store one and a single member could then have stopped the mirror. The test could not write such a text: the engine refuses it.

## Each interface

The time to the first mark, on a busy server with the folder in memory. A row has four columns, and 47 bytes of JSON.

| | 2 rows | 1,000,000 rows |
| --- | --- | --- |
| Go | 0.1 to 2 ms | 1.4 to 1.5 s |
| HTTP, by `curl` | 60 ms, with the shell | 1.7 s |
| TypeScript | 9 to 65 ms | 1.6 to 1.8 s |
| the command | 30 ms | 1.7 to 1.8 s |
| the mirror, at first | | 12.0 s |
| the mirror, filling a new table by `COPY` | | 7.4 s |
| the mirror, also making the key's index last | | 6.4 s |

So the mirror was the worst gap, and most of its time was PostgreSQL's upserts. Each of its figures is one run. It still decodes a page and waits for PostgreSQL in turn, and doing both at once might save a third.

**While no stream is open,** `changedRows.note` had none of the 1,402 samples that `Tables.Advance` took in a profile of `BenchmarkFlood`, which folds a million operations. So it costs under 0.3% of the fold, and nothing else of the stream runs.

## What is left

- Adding or renaming a column sends the whole table again. Any other change of the schema has every chosen table read twice.
- A reader that was away while the device lost a group is refused. The bookmark would have to list the groups.
- Each stream reads its rows for itself, so ten readers cost ten times one.

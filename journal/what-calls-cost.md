# What the calls of one replica cost

**The problem.** Bulk writes, imports and large reads had been timed once or twice, and were 5 to 40 times slower than `sqlite3`. `bench calls` now times each through each client.

## Where it stands

Seconds for 100,000 rows: the median and range of three runs, alternately on a quiet machine. The later build also has the quicker fold, save and collector settings of the same days.

| | before | after | after, over `sqlite3` | bar |
| --- | --- | --- | --- | --- |
| import of CSV (`sqlite3`: 0.23) | 10.4 (10.0 to 10.7) | 3.5 (3.3 to 4.0) | 15 | 5, **missed** |
| insert over HTTP (0.84) | 5.0 (4.6 to 5.2) | 2.8 (2.4 to 2.8) | 3.3 | 3, **missed** |
| by `database/sql` | 2.7 (2.4 to 2.9) | 2.6 (2.2 to 3.4) | 3.1 | |
| by the command line | 10.6 (9.6 to 11.2) | 3.0 (2.8 to 3.0) | 3.5 | |
| by the TypeScript client | 6.0 (5.2 to 6.0) | 3.6 (3.2 to 3.9) | 4.3 | |
| over Hrana | 6.6 (6.6 to 7.0) | 4.1 (4.0 to 4.4) | 4.9 | |
| read over Hrana (0.13) | 0.78 (0.73 to 0.80) | 0.30 (0.25 to 0.34) | 2.3 | 4 |
| read over HTTP | 0.42 (0.37 to 0.45) | 0.21 (0.21 to 0.23) | 1.6 | |
| update by the command line (0.84) | 13.7 (13.6 to 15.1) | 5.6 (5.2 to 5.6) | 6.6 | |

The replica's processor time for one small call, in µs, was meant to halve, and **did not**. In the third of the later runs the machine waited 34 s for its host.

| | before | after | allocations |
| --- | --- | --- | --- |
| a write with a request id | 722, 732, 776 | 678, 606, 1,604 | 455, then 359 |
| the same, with a change stream open | 854, 830, 778 | 704, 668, 1,256 | 490, then 398 |
| a point read | 196, 201, 192 | 211, 182, 207 | 136, then 96 |

## The limits

These were measured on the busy machine, like all that follows. There a small write took about 900 µs, and a point read 150.

| | µs |
| --- | --- |
| `net/http` answering a POST, and doing nothing | 47 to 59 |
| the same with one signature, two writes and an `fdatasync` | 193 to 234 |
| one prepared insert in our SQLite, which is translated into Go | 2.9 to 3.7 |
| one row of an import by `sqlite3`, all told | 2.8 |

So one bare insert takes longer than all that `sqlite3` does for a row. An import runs two, since it tries every row before it saves any, and then signs and folds the row.

## What each change gained by itself

Each commit ran beside its parent three times, with 20,000 rows. These are medians, and single runs differed by a third or more.

| change | gain |
| --- | --- |
| JSON by the successor of `encoding/json`, which also refuses bad text itself. Each value had been marshalled alone, and scanned again | A read over Hrana, 158 to 62 ms; over HTTP, 84 to 41. Inserts over HTTP, 980 to 755. A small write, 938 to 876 µs |
| An import tries 250 rows in a transaction, and each alone only if that fails. It spells its SQL once, and reads numbers without regular expressions | An import, 1,676 to 1,078 ms. With one row to a transaction, today's import takes 1.6 to 1.8 times as long |
| The sandbox sizes its lists at once, lowers no statement's case, and finds numbers without a regular expression | An import, 1,078 to 768 ms. Inserts by the command line, 1,942 to 1,609. Over HTTP it was lost in the noise |
| The literals of a plain `INSERT` become parameters, and a write of over 250 statements skips the 25 ms try inside a save | Inserts by the command line, 1,609 to 1,075 ms. Compiling took 23 µs a statement |
| A change stream keeps an index of the rows that it watches for conflicts. It had walked 2,048 changes for each batch | A watched write, 856 to 844 µs, which is within the noise. The walks were two fifths of the stream's own time in a profile of `field` |
| A write's fork commits only if another write follows | `BenchmarkWrite`, 30 to 27 µs |

## What failed

- **Leaving the fork's last transaction to be dropped with the connection.** That compiled a `ROLLBACK` each time, and gained nothing: 28 to 37 µs, against 26 to 35 for the commit. With a kept statement it is 25 to 30.
- **The fork's journal in memory:** 25 to 31 µs, so no gain, and a large transaction would have had to fit in SQLite's heap.
- **Reading the CSV on another goroutine** (commit 78af72db, reverted): 4 to 7%, where the profile had promised 15.
- **The guess that the fork is what a small write waits for.** Its whole life takes 27 µs in a loop, and about 165 in a replica that has slept in an fsync since the last write. The likely cause is cold caches, which no counter has confirmed.
- **The guess that a query's timer wakes a thread.** Without the timer a point read took 277, 156 and 172 µs, and beside those runs 278, 149 and 181 with it. One thread in place of two saves 9 to 23%, and a lightly loaded replica has just one already.
- **The collector** ran every few megabytes, since the heap is small. `GOGC=400` took 24 to 33% off bulk writes, in one run. A busy process now gathers 16 MB.

## Where the rest goes

A small write, in µs: the save 165, the fork and its SQL 165, choosing grants, signing and validating 95, `net/http` about 55, the fold 55, JSON 40, the request id 20, stamping 20.

Among 1,000 replicas, where each writes twice a second, a write's SQL, stamping and signing are 0.4% of a replica's processor time, and its live query 1.1%. Its change stream is 3.7%:
1.0 to follow which operations have seen its own writes, 0.9 to read their changes, 0.6 to write to the socket, and 0.3 each for bookmarks and conflicts.

A row of an import, in µs: reading it three times 5, the trial's SQL and capture 9.5, the same again 8.4, stamping 1.8, encoding and validating 2.2, the fold 5.
Saving the trial's own edits would spare the second run and leave about 21, which is still 7 times `sqlite3`. It would hold some 600 bytes a row until the trial ends, and need the second run all the same
whenever another write came between. It was not built.

A script of `UPDATE`s or `DELETE`s with literals is still compiled line by line. There a literal can decide which index is used, so it is not made a parameter.

## A second attempt

An import made 10.9 KB of garbage for each row, in some thirty places, none with more than a fifteenth. Three alternating runs of `bench calls`, on a machine with other work, gave these medians and ranges.
The later build also has the cheaper saves of the same days.

| | 96742fc5 | 78bcbc48 | over `sqlite3` | bar |
| --- | --- | --- | --- | --- |
| import of CSV, s | 2.55 (2.32 to 2.75) | 2.14 (2.14 to 2.51) | 10 (9.2 to 11.6) | 5, **missed** |
| insert over HTTP, s | 1.86 (1.83 to 2.09) | 1.68 (1.62 to 2.92) | 2.8 (2.6 to 3.5) | 3, met in two runs of three |
| insert by the command line, s | 2.49 (1.86 to 3.38) | 1.73 (1.72 to 1.81) | 2.8 (2.1 to 2.9) | 3 |
| a write with a request id, µs | 542 (512 to 592) | 450 (436 to 450) | | half, **missed** |

On this machine the earlier build's inserts over HTTP were within their bar too.

| change | garbage for each row, KB | processor time |
| --- | --- | --- |
| [a smaller step in the fold](guides-and-removals.md), and a transaction's edits and stamps are not copied (5ad8e7af) | 10.9 to 9.1 | not timed side by side |
| a record's fields and a row's values are used again, and an operation's buffer doubles (38981a64) | 9.1 to 7.9 | 25.2 to 24.1 µs |

**What failed.** Each statement arranges to be halted when its context ends, which takes 0.45 µs. Keeping that arrangement for the next statement left it in place when the write ended,
so every write started a goroutine that slept for 20 ms. The stories caught those, and it was taken out (1613def5).

**Why the import's bar was left.** Five times `sqlite3` is 11 µs a row. The one goroutine takes 20: parsing 2.8, the trial 5.8, the same SQL again 5.3, stamping, encoding and validating 2.9, and the fold 3.4.
Without the second run it would take 14, and without the trial 13. So the bar needs SQL that runs once, and also a pipeline whose batches are stamped before the last ones are folded. That is a second way to save a write, and it was not built.

A small write through the Go API, in µs of 400: the save 100, of which renewing `origin-pulse` is 25; beginning and undoing the fork's transaction 50; its SQL 45; signing and validating 60; the fold 35.

## An import whose SQL runs once

The profile of an import is flat, so no small change could halve it. Two facts about most files can. An insert into a table with no trigger, no conflict clause and no foreign key to itself reads only that table and its parents.
And it bears on another such insert only if the two share a key or a `UNIQUE` value.

- The trial keeps each row's values, which take about as much as the file. They are saved as they are, for as long as the fold's list of changed rows shows nothing but the import's own in those tables. Otherwise the rest goes by SQL, as before.
- Groups of rows are tried apart, on up to four forks that keep nothing. A set of hashes finds the clashes between groups. At any refusal or clash the whole trial is made again the old way, which names the lines.

`BenchmarkImport`, 100,000 rows, side by side on a machine with a load of 55:

| | seconds | over the first |
| --- | --- | --- |
| before | 3.45, 3.65 | |
| the trial's rows are kept, and the file is read on another goroutine | 2.19 | 0.63 |
| and the trial is shared among four forks | 1.73 | 0.47 |

| way not taken | why |
| --- | --- |
| Keep the rows only if the log has not grown | It would help a benchmark, and no replica that has peers |
| Judge the kept rows as a slow transaction is judged | That takes a local write between two batches for a concurrent one, so a later batch could take its `UNIQUE` value and hide its row |
| Several rows in one `INSERT` | By the profile, a sixth of the time |

Stamping, signing and folding are now over half of the time. They run in turn, since stamping reads the fold's state.

## Every client, side by side

[The table of times](../docs/benchmarks.md#each-client) is from three runs on a machine that ran nothing else, alternately with 2f309bff. The five clients ran at once, each beside a `sqlite3`, so all share the disk, and all times are longer than in the tables above.
These are the times for 100,000 rows over those of `sqlite3` in the same run, as the median and the range. The browser ran once, elsewhere, under load.

| | insert | read | update | delete | import of CSV |
| --- | --- | --- | --- | --- | --- |
| command line | 4.1 (3.5 to 4.6) | 5.0 (4.7 to 6.1) | 4.2 (4.1 to 4.6) | 3.9 (3.9 to 4.7) | 6.7 (5.3 to 7.2) |
| HTTP | 2.8 (2.6 to 3.4) | 1.3 (1.0 to 1.3) | 4.1 (3.6 to 4.3) | 3.4 (3.3 to 4.4) |  |
| Hrana | 4.1 (3.6 to 4.7) | 1.5 (1.2 to 1.9) | 4.4 (4.3 to 5.1) | 4.4 (4.2 to 5.3) |  |
| TypeScript | 4.0 (3.5 to 4.1) | 1.8 (1.7 to 1.9) | 4.3 (4.1 to 4.5) | 4.3 (4.0 to 4.7) |  |
| `database/sql` | 2.8 (2.7 to 3.5) | 0.8 (0.7 to 1.0) | 3.7 (3.2 to 4.2) | 3.3 (3.1 to 4.5) |  |
| browser | 14 | 5 | 19 | 17 |  |

**All three bars are missed:** the import's 5, and the 3 for inserts by Hrana and TypeScript.

| change | seconds before, in each run | after |
| --- | --- | --- |
| The import's SQL runs once, on four forks | 3.8, 3.8, 3.8 | 2.2, 1.9, 1.8 |
| A script's `UPDATE` or `DELETE` that names the whole key has its literals bound, so no literal can choose the index. Updates by the command line | 8.3, 7.9, 8.0 | 5.2, 4.9, 4.3 |
| the same, deletes | 5.8, 5.2, 5.3 | 4.5, 4.1, 3.6 |
| Hrana reads values without reflection, and no statement searches for an error's code. Inserts; within the noise | 5.5, 5.5, 4.4 | 4.9, 5.3, 4.3 |
| TypeScript gives plain values to `JSON.stringify`. Inserts | 5.2, 5.2, 5.1 | 4.8, 4.6, 4.2 |
| Later, on the busy machine: printing CSV no longer tries each text as a number. A read by the command line | 0.91, 0.81, 0.96 | 0.55, 0.73, 0.62 |

A fuzzer found two faults in the binding of literals before it landed: a string with no end, and `1AND`, each of which SQLite refuses and the bound statement took.

**What stands in the way.** `database/sql` has no JSON and no socket, and its inserts already take 2.8 times as long as `sqlite3`'s. So a client that has both cannot reach 3 by changes to itself.
In a profile of Hrana's inserts, the SQL and its capture took 24%, the fold 19%, stamping and signing 16%, reading the JSON 17%, each statement's contexts and timers about 8%, and the answer 8%. They run one after another, on one core.
The way on is to answer a write before it is folded, and have later reads wait, so that the next transaction's JSON is read meanwhile. A browser's writes have not been profiled.

**Next:** time one client at a time on a quiet machine, and a read by the command line again; profile a browser's write; then overlap a write's fold with the next request.

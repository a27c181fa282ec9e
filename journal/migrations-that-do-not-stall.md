# Migrations that do not stall

## The problem

The fold applied a change of the schema in line. `DROP COLUMN` on a million rows took over 20 s, and no write to any table showed in that time, on any replica.
The bar is 1 s, at ten million rows too.

## The design

In a database of over 2 MB, the fold applies the change to a **stand-in**, which costs nothing for each row. A branch makes the true change, catches up, and is adopted, as [a rehearsed flip](rehearsed-flips.md) is. The stand-in is then thrown away.

| change | in the stand-in | what waits |
| --- | --- | --- |
| a dropped column | stays as a gap that no statement sees | the few statements whose `*` cannot be spelled out |
| a new index | is left out | a statement that names it |
| a new full-text index | is empty | its readers |
| a constraint that may hide rows or let them return | the table and its descendants are closed | every read and write of those tables |

A stand-in is never checkpointed. After a crash the replica starts from before the change, and rebuilds again. So a fault in a stand-in cannot outlast the rebuild.
A revocation cannot cancel a change of the schema, so nothing is ever rebuilt backwards.

The rebuild also got cheaper: `DROP COLUMN` copies the table in key order and swaps the roots (2.1 s for a million rows), and only changed tables are hashed again. The author's own scans run before it takes the write lock.

## Ways not taken

| idea | why not |
| --- | --- |
| Put off the operation, and build on a copy | Every later write descends from it, so those would wait |
| Shadow tables, filled a batch at a time | Judging, full-text indexes and the hash would each need a second, incremental form |
| Keep the stand-in for good | A fault in it would be a lasting wrong state |

## Measured

With `bench migrate`. The slowest write to another table, in ms:

| | until it is answered | until it shows |
| --- | --- | --- |
| 1.5 million rows, a quiet machine, the worst of six runs of `create_index`, `drop_column`, `expression_index` and `drop_table` | 74 | 76 |
| 10 million rows: `create_index` | 284 | 328 |
| `drop_index` | 136 | 269 |
| `drop_column` | **2,572** | **3,327** |
| `expression_index` | 372 | 429 |
| `foreign_key` | 234 | 286 |
| `alter_check`, stopped after 390 s, before it ended | 425 | 594 |

The rows for ten million are from one run, on a machine with a load of 100 to 260. **It missed the bar for `drop_column`.**

Three more runs on ten million rows, on a disk and a machine that others shared, with loads of 50 to 270, did not repeat that. The slowest write until it showed, in ms:

| | first | second | third, with the two changes below | seconds for the change, in the third |
| --- | --- | --- | --- | --- |
| `create_index` | 401 | 364 | 161 | 26 |
| `drop_index` | 187 | 136 | 224 | 1 |
| `drop_column` | 413 | 208 | 379 | 55 |
| `expression_index` | | 164 | 268 | 57 |
| `foreign_key` | | 110 | 67 | 12 |
| `full_text` | | 318 | 127 | 91 |
| `drop_full_text` | | 212 | 563 | 2 |
| `alter_check` | | 384 | 87 | 14, and 1,081 in the second |
| `drop_foreign_key` | | stopped | 278 | 1 |
| `drop_table` | | | 504 | 60 |

`unique_index` was left out of all three. These builds dumped their stacks whenever a write took 350 ms. The dump of the first run found the write in its own fsync, and no lock held by the rebuild.
**So the likely cause is the disk's queue, and that is not proved.** A rebuild left all that it had written to one sync. In a small experiment on that disk, a 600-byte fsync beside 800 MB took up to 266 and 75 ms, and 79 and 39 ms if the large file was synced every 16 MB.
A branch now does that. The runs above are too noisy to show a gain from it.

**A second cause showed in the dump of the third run,** during `drop_table`. The checkpoint after the adoption let go of every page that the old table had had, and published that, under the lock of saves. A dropped column frees as many.
A checkpoint now lets go of at most 16,384 pages, and asks for another. So a large table's room comes back over some minutes. One more run on ten million rows, at a load of 70, gave 207 ms for `drop_table` and 417 for `drop_column`.

## A wrong turn

A stand-in does not know its state hash, and at first the status gave zeros. Two replicas with different rows then showed equal hashes. It now gives a hash of the heads, which equals no true hash.

## What is left

- Dropping a `SET NULL` key that a `UNIQUE` includes, or adding a `UNIQUE` later than its column, still judges every row again, with the table closed. So does any change of constraints after a restart during its rebuild.
- A transaction that has read or written rows scans under the write lock.
- Streams of rows pause during a rebuild.
- Rows that arrive from peers during a rebuild may get other local rowids at its end.

## A row can come back unwritten

**Wrong guess: that the rows which change are those that are written.** Under the lock, a scan at first read only the keys that later operations name. A revocation that cancels a delete brings a row back without naming it, and a change that fails on that row was then taken.

**A second wrong guess: that the rows which the fold disturbs are the rest.** That list is of rows whose conflicts may differ. `ON DELETE SET NULL` changes a row that no operation names and that goes on showing, so [it was missed](bugs/fixed/scan-misses-nulled-row.md).
The scan now reads the list that streams of rows use. The fold makes an entry wherever it changes the hash of the rows, so no way of changing a row needs a case of its own. A revocation no longer has the whole table read under the lock either.
The scan is repeated without the lock until a run is short. Only if over 131,072 rows change while it waits for the lock is the table read again under it.

## Inside a transaction

A transaction that holds the write lock, and has only changed the schema, has shown its client nothing. So when a change needs a scan, the transaction gives up the lock, scans, takes the lock again and repeats its statements.
One that has read or written rows keeps the lock, as in SQLite: `BEGIN IMMEDIATE` promises that what it has read stays true.

## A change of constraints keeps its rows

**The problem.** `alter_check` on ten million rows held up no other table, but kept its own closed for 1,081 s. The table was emptied and filled again in the order of the merge states' hashes, so each row cost random reads and writes in every index.

A row that is no [suspect](removed-on-purpose.md) has one life and shows. A dropped constraint cannot alter such a row, nor can one on a column that it lacks. So the table now stays, and the fold judges again only the suspects, and the rows that fail a new filter, which one scan finds.
Their children follow as they do when any parent hides or shows.

# Editing leaves without SQLite, and without reading them

## The problem

The fold took about 41 µs of the released build's 175 for each operation at peak, and the aim was 17. A profile of `crowd --history 1000000 --authors 40000`, on a busy machine
where the whole replica took 227 µs, gave the fold 55:

| part | µs |
| --- | --- |
| SQLite's statements and commit, without its reads | 18 |
| making patches by comparing pages | 12.5 |
| reading pages, for rows and for merge states | 9 |
| merging | 6 |
| the state hash | 3.5 |
| writing merge states, and the rest | 6 |

So a change of 70 bytes moved a cold page of 4 KB half a dozen times: it was read, patched, summed, copied to SQLite and back, compared and summed again. Two earlier attempts had tuned those steps
([tables-speed.md](tables-speed.md), [tables-at-12-million.md](tables-at-12-million.md)).

**The roofline.** What cannot be avoided is the state hash (two SHA-256 of a row, and about one update of LtHash after netting: 1.6 µs), a read of merge state for two operations in five (1 µs), about fifteen misses of the
processor's cache in a descent and in the row cache (1.5 µs), and writing about 700 bytes (1 µs). That is 5 µs, with nothing for merging.

## The options

1. **Keep SQLite as the only writer, and make pages cheaper:** compare at the commit, and bind less. By the profile that ends near half. Not built.
2. **Patch a page once for each checkpoint.** That needs every changed page in memory, over 100 MB at 12 million, where most pages change once between two checkpoints anyway. Not built.
3. **Fold only when somebody reads.** An earlier trial saved 14 µs and made commits take 300 to 800 ms. A live query reads after nearly every save. Not built again.
4. **Write SQLite's file format ourselves, and defer the change to the leaf,** as a Bw-tree does. Built and chosen (874249c4).

## How it works

The fold knows a row's old values and its new ones from the merge state. So it knows how many bytes the change adds to its leaf, and needs nothing from that leaf but its free space, which is one more byte in the page's place.
`store/btree` descends through cached interior pages, and appends the new cell to a list of *edits* beside the leaf. The versions of a page share that list, each up to its own length. A reader applies the edits.

When edits take too much memory, or at a checkpoint, they are appended to the page's patch on disk, and the checksum is carried on over them. The leaf is still not read. Once a patch passes 1 KB, the page is read and written whole.
A full leaf is split in two. SQLite would balance three siblings and leave them nearly full, which reads and writes three pages where we read one, and does so several times as often.

SQLite remains the writer for what needs it: tables with a `UNIQUE`, a generated column, a full-text index, an index that is partial, descending, collated or on an expression, or a cycle of foreign keys; records over
1,002 bytes; and a delete that empties a leaf or takes an entry from an interior page. **Those tables gain only the smaller changes below.** This is a second way to write a row, which we would rather not have. But neither way
can do the other's job, and SQLite checks ours: the tests run `PRAGMA integrity_check` and compare with a twin table that SQLite writes.

## What each change gained

These are from `BenchmarkFlood` on the lab's history, in batches of 40, as µs of processor time for each operation. The machine was busy, so each change ran beside its parent, two or three times.

| change | history | before | after |
| --- | --- | --- | --- |
| edits of unread leaves (874249c4) | 1 million | 42.1, 39.9, 40.6 | 23.6, 20.9, 20.9 |
| a row decodes with one allocation and keeps its trails encoded; a parent is judged by its flags | 1 million | 23.0, 23.4 | 19.2, 20.8 |
| the blocks of merge states leave SQLite for the page store (b52298f4) | 1 million | 19.3, 19.2, 20.8 | 17.9, 17.8, 18.5 |
| a search begins where the last one ended | 6 million | 22.0, 21.8 | 22.2, 22.1 |
| the tables of grants are skipped unless a grant has changed | 6 million | 22.2, 22.1 | 21.7, 21.4 |
| smaller caches and thinner filters | 6 million | 21.7, 21.4 | 22.2, 23.2 |

At 6 million the first commit's parent took 49 µs in one run. Folding that history in batches of 60,000 took 13.1 µs of wall time an operation on three threads; on eight it took 9.4 after the first change and 7.9 after the third.
The bytes written did not change: about 1,050 an operation at 6 million.

In a whole replica on a quiet machine, after the first three changes, the tables took 16 µs where the released build's took 39. A member at 8 operations a second now spends 57 µs on each advance, where it spent about 170,
since most advances never enter SQLite.

The last row trades time for memory. The caches' bounds fell by 13 MB in all, and the filters of a large tree's oldest runs from 10 bits a key to 4.

## Large changes

A thief deleted and entered again, twenty times, the parent of 200,000 rows. These are three alternating runs on a machine that ran nothing else, with the command's start and checkpoint.

| seconds | released | now |
| --- | --- | --- |
| revoking the thief, which shows the rows | 3.6, 3.0, 3.6 | 2.1, 2.0, 1.6 |
| withdrawing that, which hides them | 4.6, 3.4, 4.3 | 2.7, 2.4, 2.3 |
| listing `tidewatch_conflicts` while they are hidden | | 3.6, 3.5, 2.7 |

An earlier report of 24 s for the revocation was **not reproduced**, with either build. Besides the edits, the workers now outlast a step that outgrows the row cache, and the list of hidden children is edited directly too.
The busy machine's noise hid what each of those gained alone. The listing had taken 9.1 s there, and took 4.4 once it read each row's state once in place of four times, and remembered which operation has seen which.

**`storm` misses its bar,** which is half of the released build's time. In the same runs `apply_ms` was 1,288, 946 and 1,005 before, and 1,181, 920 and 776 after.
One timed run on the busy machine gave these shares: 5% for flushing and branching, 19% for reading and queueing the operations, begun on two threads, 61% for the one step, 5% for writing it out and 10% for the save.
In a profile the step's own goroutine spent over half of its time in the trees. A cancelled insert is a delete, which reads and rewrites a leaf in each tree, and a speculation begins with no interior page cached. Neither was mended.

## What failed, and wrong guesses

- **A comparison can be undecided,** if the other record goes on in overflow pages. A first version searched a leaf twice, and assumed that both searches would decide. After a removal, or with a guess, the second looks at other cells.
  The test against SQLite found a malformed tree both times.
- **A table that declares no key** has a rowid that SQLite does not list among its columns. The test of random schemas caught rows written under the wrong one.
- **The guess gains nothing in live traffic,** whose keys are far apart. It stays for sorted batches.
- We expected the reads of leaves to be most of what was left after the first change. It was spread over a dozen misses of the processor's cache.

## Where the rest goes

`perf` on `crowd` at one million, on the busy machine, where the replica took 170 µs and the tables 22.8:

| part | µs |
| --- | --- |
| descending and editing | 4.8 |
| decoding, merging, hashing and encoding a row | 3.6 |
| LtHash | 2.5 |
| reading merge states | 2.4 |
| references, history and the row cache | 2.7 |
| publishing, and writing pages out | 1.5 |
| writing merge states | 1.4 |
| splitting operations into changes | 1.2 |
| checkpoints, estimates and the live query's reads | 2.7 |

Half of the fold's garbage, 1.2 KB an operation, is the standard library's AES, which allocates for each key. There is no way round that without assembly of our own, or another hash.
The next things to try are edits for tables with a `UNIQUE`, and deletes that do not read their leaf. The second [has been built](guides-and-removals.md).

# Guides to interior pages, and removals that read no leaf

## The problem

After [editing leaves](editing-leaves.md), the tables took 20 µs of an operation's 118 in `crowd` at one million, and 34 of 182 at 12 million, both on a busy machine. The roofline there is 5.
The part that grew most was the descent, from 1.6 µs to 6. A table `WITHOUT ROWID` has whole rows in its interior pages, so those did not fit their cache of 4 MB, and each probe of a cached one missed the processor's cache.

`storm` was also to take half of the released build's time. Its one goroutine spent over half of its time in the trees, most of that reading pages.

## The options for a descent

1. **A larger cache of pages.** About 18 MB by estimate, and memory is over its bar already. Not built.
2. **Eight bytes of each key, after the page's common prefix.** The flood schema's keys begin with a group's name twice over, so most searches would tie. Not built.
3. **A guide for each interior page:** its keys as bytes that sort, each less what it shares with the one before, and cut after 24 more. A tie reads the page. Built and chosen. All guides take 2 MB at 12 million.

A removal could not be deferred, since nothing said that the leaf would keep a cell, and SQLite calls an empty leaf corrupt. A page's place now has five bits for the cells that the leaf can spare.

## What each change gained

`BenchmarkFlood` on the lab's history, in batches of 40, as µs of processor time. Each change ran beside its parent on a busy machine, so only a row compares with itself.

| change | history | before | after | |
| --- | --- | --- | --- | --- |
| smaller edits, and 768 outcomes in turn where there were 4,096 (29d9226e) | 12 million | 26.7 | 26.5 | in batches of 60,000, at one million: 7.5 to 6.8 of wall time |
| guides (aaf783e8) | 12 million | 26.5 | 24.5 | 2 MB less |
| blocks of merge states go straight to the file; a byte for each slot (ad4a57f6, f8ae8ce3) | 12 million | 22.7, 21.7 | 23.0, 21.5 | 2 MB less |
| 4 MB of cached rows, not 6 (81b9e888) | 12 million | 23.0, 21.5 | 22.8, 22.1 | 1.8 MB less |
| guides leave the heap, pages that have stopped changing are written, and 1 MB less of cached pages (45d4d886) | 12 million | 18.6 | 19.3 | 3.5 MB less; 5% more bytes written |
| deferred removals (9c078e97) | 1 million | 14.8, 13.5, 13.0 | 14.4, 13.2, 12.7 | a tenth fewer bytes written; 50,000 verdicts 4 to 14% sooner |
| deleting the ring of bases, which saved SQL's pages a read (8ad4c797) | 1 million, all written by SQL | 22.7, 23.7 | 23.4, 23.9 | 60 lines fewer |

**So the fold is hardly cheaper.** It gained about 2.5 µs at 12 million, and gave 1 back for [memory](memory-at-12-million.md). At one million it is as it was.

## A late revocation

`storm`'s `apply_ms`, in three alternating runs on a machine that ran nothing else. Every run was `ok`.

| | ms | undoing it |
| --- | --- | --- |
| the released build | 906, 944, 811 | 757, 829, 875 |
| the changes above, and a speculation begins with the writer's guides | 549, 563, 480 | 436, 466, 433 |
| workers that have started also take small tables, and a large one's last rows | 453, 574, 474 | 416, 476, 434 |
| a speculation has the process take every core at once | 481, 479, 453 | 400, 404, 418 |

That is 0.53 of the released build's median, so **the bar of a half is just missed.** The last two gains are each within the noise. On a busier machine the second row was 0.76 of the released build, and the build before these changes 0.78.

One timed run of 318 ms gave 23 to foreseeing the verdicts, 11 to branching, 55 to reading and queueing the operations, 175 to the step and 46 to the save. Most of the save is the ledger working out the same verdicts again, which is the next thing to remove.

## What failed, and wrong guesses

- **Warming a step's cached rows together** (4064a481, reverted). The profile gave those misses 0.8 µs. With the warming on in every second step of one replica, a step took 10.49 µs a change, against 10.57.
- **Guides in 1 MB** cost 3 to 4.5 µs more at 12 million, since making one takes as long as reading its page. Their bound is 4 MB, so a history of about 25 million will meet that cost.
- **Cached rows in 3 MB** cost 1 µs more than in 6.
- **The state hash without its garbage.** The standard library allocates 512 bytes for an AES key, and 512 more for a counter. Encrypting block by block spares the second, and takes 1.84 µs in place of 1.16.
  Another cipher would change every released database's hash. Netting over four times as many changes would save 0.6 µs by estimate, for 1 MB.
- **One way to write a row.** SQLite alone takes 23 µs where edits take 14 to 16. Edits alone cannot compute an expression or index text. So both stay, as do the patches that SQLite's pages need.
  The respelling of views stays too: [released databases need it](merging-schemas.md).

## An independent check of the B-trees

`TestIndexesFollowTheirTable` draws a table with any kind of key, column and index, and values of up to 6 KB. It grows, rewrites and empties that table among schema changes, speculations and power cuts, and compares it with a map.
250 seeds before the guides, and 40 after deferred removals, found nothing. `verify` now runs `PRAGMA integrity_check`, and so does every test that audits its tables.

## Where the rest goes

From the profiles of 80 among 1,000 replicas, which took 122 µs an operation:

| part | µs |
| --- | --- |
| descending and editing | 4.0 |
| decoding, merging, hashing and encoding a row | 3.1 |
| LtHash, of which allocating is 1.1 | 2.4 |
| reading merge states | 1.9 |
| references and history | 1.7 |
| writing merge states | 1.6 |
| splitting operations into changes | 1.3 |
| the change stream's questions about conflicts | 1.1 |
| publishing and writing pages | 0.9 |
| finding cached rows | 0.8 |

No line of ours takes more than 0.4, but for the reads and writes of the file.

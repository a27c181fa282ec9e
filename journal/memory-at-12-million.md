# Memory at 12 million, and what grows

## The problem

A replica at peak may take 128 MB with a history of 12 million, also when it is embedded, and its memory should be level over an hour. **Neither is shown.**
One `crowd --history 12000000 --authors 40000 --seconds 60` at ad493553 ran three programs side by side on a loaded host, and was `ok`:

| | `rss_mb` | anonymous | µs an operation |
| --- | --- | --- | --- |
| `serve` | 148 | 115 | 181 |
| embedded, and so with `GOGC` at 100 | 166 | 135 | 175 |
| `serve` with `GOGC` at 15, not 40 | 145 | 111 | 199 |

## Where it is

A heap profile misses the flat arrays. So a scratch build noted who made each mapping, and counted its resident pages with `mincore`. These are MiB after a minute, at 60bc0794.

| | flat | live heap |
| --- | --- | --- |
| the tables: the map of pages 7, edits 7, rows 7, other pages 11; filters and fences in the heap | 32 | 9 |
| the log: each chain's top 5, keys, cached entries, the latest frames | 9 | 4 |
| grants and accounts | 9 | 1 |
| links and lists | 7 | 4 |
| the history, the change stream, alerts and members | 8 | 3 |

The heap held 38 for its 23, and the runtime and SQLite took 11. The program's own file was another 34, nearly all of its length.

## What was done

Sizes are from that inventory, or from the types. No run separated them.

| change | saves |
| --- | --- |
| The history's tables for each author are one flat record | 4.4 of heap, for 2.3 flat |
| A chain's top is packed in 88 bytes, not 128. It had 24 before it [kept its entry](from-admit-to-the-log.md) | 1.6 flat, so the entries cost 2.5 |
| The journal shares the log's copy of the frames that await an fsync | about 0.8 of heap |
| The pages of the order, the sponsors' shares and the alerts' spending are flat | 3 of heap, for 2.6 flat |
| A checkpoint streams its keys, and the alerts' survey makes no map | peaks of about 3 each |
| Answers to requests are flat | up to 10 of heap, for 7 flat, on a device that has written 65,536 times |

The collector is no cure, as the third row above shows. Giving back the program's pages after the start would lower the figure and free nothing that the system could not take anyway, so it was not done.
By estimate, 16 of the missing 20 MB are in the tables' caches (8, at a cost in processor time), a map of pages with 16 bytes for a page that has not changed (3), filters outside the heap (2), and the lists (3).

## What grows

At 2,000 a second for eight minutes, at 07a045f6, memory rose from 135 MB to 151 in three minutes as the caches filled, and then stayed between 151 and 156.

| what | how fast | now |
| --- | --- | --- |
| the log's bitmap of heads | 0.9 MB an hour, without end | It keeps the latest words, and the older ones that have a head |
| answers to requests | until there are 65,536, which takes 55 minutes at 20 writes a second | still so, but outside the heap |
| the map of pages, and the merge state's filters | about 4 MB an hour for the map | They follow the size of the database |

A second run, at ad493553, took 6 million operations in 25 minutes, from a history of one million, with 128 parents. That is as many as in 50 minutes at peak.
Other work starved it four times, by up to 320,000 operations, so it says little about a level. It shows what a backlog leaves behind: 135 MB before the first, 153 after it, and about 180 for the last six minutes.
The peak was 454, and the run was `ok`.

The largest part that stayed was 7 MB of heap in the window's map of ids, since a Go map never shrinks. That is a flat map since cf405ed8, and the run has not been repeated.
The tables' pages added 8 MB as the database grew sevenfold, and spare lists of parents kept 1.

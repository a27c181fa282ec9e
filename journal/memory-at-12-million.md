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

## Smaller caches in the tables

[The tables gave up about 9 MB](guides-and-removals.md), for 1 µs an operation. Other work of the same days added about 4. One run each of `crowd --history 12000000 --authors 40000 --seconds 60`, on a busy machine, was `ok`:

| | `rss_mb` | anonymous | bar |
| --- | --- | --- | --- |
| `serve` | 137 | 104 | 128, **missed** |
| embedded | 173 | 125 | 128, **missed** |

Embedding gained nothing. The likely cause is that each new megabyte of heap counts twice there. The guides first lay in the heap, where they saved next to nothing.
What is left to take: the links' lists 4.5 MB, the map of pages 1.5, the merge states' filters outside the heap 1.8, and the log's latest frames and staged entries about 3.

## What grew was a search

A soak of 37 minutes at peak, from one million, kept near 143 MB from its tenth minute, but for a few peaks that grew: the last was 385 MB. A heap profile that happened to catch one had 73 MB in `Ancestry.HasSeen`.
The change stream had asked whether a removal had seen one of the device's own writes. `crowd`'s authors never name those, so the answer was no, and the search had met every operation since, with two entries of a map for each.
A device that returns after days offline asks the same of all that it missed. The stream stands still meanwhile, which the lab reports as a backlog. We had taken those backlogs for a starved machine.

| change | gain by itself |
| --- | --- |
| A search keeps a bit for each operation (ccc2ae8f) | A search of some millions adds about 10 MB, not 240. It still took 20 s |
| Leaps follow the index's jumps, where they had searched by halves (b3cead40) | None on the lab's history, whose chains are short. Leaps were 0.5 µs an operation among 1,000 replicas, which has not been measured again |
| A search that has met a 32nd of what lies between gives way to one pass over the log | In `crowd --lagging 100 --parents 120`, one pair of runs: 18 µs an operation for the searches, then 2.1. Three other seeds made no such search |

A second soak ran for an hour at peak, from one million to 8.2, with the first of those changes and the smaller caches. It was `ok`.

| minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 55 | 55 to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| MB, least and most | 105, 127 | 123, 152 | 131, 143 | 134, 150 | up to 335 | 151, 191 |

The whole machine stood still for 200 s in its 43rd minute, so **a level hour is still not shown.** From the 15th minute to the 40th the floor rose by 4 MB, which is about what the map of pages, the guides and the filters grew.
The backlog of 380,000 operations left 15 MB behind. Of those, 2.3 were chunks of the cache of rows, which a scratch list seems to have kept. That list is now cleared, and the run has not been repeated. Another 3.5 were the page store's pools, which never shrink.

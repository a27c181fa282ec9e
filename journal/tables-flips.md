# Making a flip cost what flipped

## The problem

A revocation can cancel 50,000 old operations, some on rows that have been written a million times. Folding
those rows again from their first write costs the history, which is what makes other systems stall. So each row
needs a record of its writes from which a new winner can be found quickly, in about ten bytes a write.

## What was built (0bbf11b, package merge)

Each row keeps, for each column, the winning write and its value, and a compact list of all its writes: position,
time, depth and the columns touched, with an amount only for additions. Past 200 bytes the list moves to an
append-only table. A revived write is applied like a new one. A cancelled addition is a subtraction. Only a cancelled
*winner* looks back.

Three things keep that look short. Each came from working through a bad case on paper, and
`TestFlipsDoNotReadTheHistory` holds all three: 3 chunks read at most, in a history of 20,000 writes.

- **A trail for each column, not one for the row.** The first plan was one chain of chunks a row, with a mask of
  columns in each header. But if a thief renames a busy shelter, the previous name is in the row's first write,
  behind every occupancy update. Now a chunk points, for each column, at the previous chunk that has it.
- **Depth is stored beside time.** The first plan broke ties by asking the log. One clock set to the maximum
  makes every later write to that row a tie, so no walk could stop early and each step would read the log.
- **The sum of all live additions is kept** beside the sum since the last recount, so cancelling a row's only
  recount needs no walk.

Columns are merged one by one, with no notion of cells: a valid change sets a whole cell, so its columns always
have the same winner.

A new winner's value comes from the log. Reading it on the spot would decode an operation of 10,000 inserts once
for each of its rows, so such rows are put aside, their operations are read once each in log order, and the rows
are merged again. My first bound on that memory had a bug, which the random test caught: a row asked only for what it
still lacked, and lost what the round before had fetched.

## Numbers

`BenchmarkFlood` cancels 50,000 random operations and revives them. One run each, on 8 cores of a machine that
other work kept busy, so differences under 20% mean nothing. Milliseconds:

| | 1M operations: cancel, revive | 12M: cancel, revive |
| --- | --- | --- |
| one goroutine (43afea9) | 883, 726 | 1,913, 1,380 |
| rows merged on four more cores (b86e238) | 650, 595 | |
| and the log read ahead (20c96e3) | 524, 475 | |
| as it is now (d2d4b7e) | | 810, 818 |

The aim was 300 ms, and it is missed. On the lab's history of 1M, five runs took 430 to 630 ms to cancel; on its 12M,
one run took 623 ms, and 589 to revive. A traced run at 1M had about 25,000 distinct rows, and spent a third of its time reading the log and nearly all the rest on those rows.
Writing them to SQLite is serial, and is the floor.

## What still follows the history

- Cancelling a recount when an older one is live adds up the additions since that older one, and so does a
  back-dated recount that wins. A tree of partial sums would fix it, but then every flipped addition would rewrite
  chunks. Reasoned about, not built.
- Deleting a row hides all that point at it, at 12.6 us a child (`BenchmarkBusyParent`, 100,000 children), and
  inserting it again costs about the same. Within one batch only the net change is paid. Showing tables through views
  that join with their parents would make this free, and every query slower. Not built.

## Writes that wait for a flip

A local write must run on tables that show its whole past, so it waits for the flip. In `bench storm` the longest waited
1,001, 883 and 1,053 ms (d2a0a59), against a bar of 500. Timestamps through a flip showed where the time went.

- The ledger walked 500 chains one after another, with a read of the index for each operation. They now walk back
  together, so each block is read once, and the tables scan the log where flipped operations lie close together
  (8815a55, 7f3a900). The longest wait was then 727, 1,085 and 857 ms; the host took CPU away during the second.
- A row that lost its winner was merged twice, with a round of log reads between. The crew now reads the value at once
  for an operation's first two changes, which still decodes a large operation only a few times (411b0fd).
- A flip made 180 MB of garbage, in eight collections, and began on two threads. It now gets the cores and the room at
  once. Its checkpoint, which ran ahead of the waiting writes, now comes after them (c822983).

With all of these (0acfa3f) the longest waits were 705, 613 and 589 ms, so the bar is still missed. Most of what remains is one
goroutine writing 26,000 rows to SQLite.

The way round would be to hold a barrier back, flip on a fork of the tables while writes go on, bring the fork up to date,
and then admit the barrier and adopt the fork together. It needs every path that admits a barrier to be able to wait,
and it delays a revocation. It was built later: see [rehearsed-flips.md](rehearsed-flips.md).

# Checking a benchmark's answers without the engine

## The problem

A benchmark passes only if every replica ends with the right tables. Equal state hashes are not enough: replicas
that share a bug agree. But the right tables cannot be known from the statements alone. Which of two concurrent
writes wins depends on their times, depths and ids, and a recount keeps only the additions that follow it in that
order. No client chooses any of these.

## Options

Only the last was built.

- **Avoid conflicts**, with one writer a row. Exact and simple, but not the traffic that we mean to measure, and
  blind to every bug in merging.
- **Accept any value that some write could have left.** Cannot check a counter that has recounts, and passes a
  replica that picks the wrong winner.
- **Fold the log's operations in a second implementation.** Checks the tables against the log, but not the log
  against the clients: an addition saved as a recount, or saved twice, would pass.
- **Play the clients' own statements, in an order read back from the log.** The oracle sorts by (time, depth, id) and
  applies one statement after another to a map. It is about 100 lines, and imports nothing of the engine.

That trusts the engine for the order, so the order is checked too. Depths are worked out again from the parents. Each
answered write must be in the log with exactly the changes asked for, and no other operation may change a row. And if
a replica's change stream showed a write before that replica was asked for another to the same row, the second must
win. What remains trusted: the log's reader, and the clock times of writes that really were concurrent. The log is read
directly, from the end of the history on; an export would spell out every parent of 12 million operations first.

## Bounded memory

A history of 12 million operations inserts about 2 million rows. Writes choose among at most 512 rows of a group's table.
Once a row can no longer be chosen, the oracle adds it to a digest and forgets it. Simply keeping the first 512 would
have kept all updates within a few pages, and flattered the engine, so the colder half of each pool is a uniform sample
of all its rows. Tables are compared by digest, which also keeps each machine's record small.

The oracle leaves out foreign keys, as the traffic never deletes a row that another points at. The model of the
property tests covers those.

## Can it fail?

Five bugs were planted in the product, one at a time, and each failed a run of a few seconds.

| planted | caught by |
| --- | --- |
| Additions of 40 or more count a fortieth too much, on every replica alike | the oracle alone: there was one state hash |
| The last write to arrive wins | no convergence, and the oracle |
| SQL capture saves additions as recounts | the comparison of operations with statements |
| Cancelling leaves additions in place (`storm`) | the oracle |
| Request ids are ignored (with churn) | two more operations in the log than clients were told of |

`TestEveryWrongAnswerIsCaught` keeps nine such cases against made-up records.

## What I got wrong

`storm` at first sent reads and writes through one pool of connections. Writes that waited for the revocation took them
all, and it reported a read p99 of 991 ms that was spent inside the lab. With a pool of their own, reads had 5 ms.

I first took `verify_us` as the median of some batches. On a shared machine it came out at 72 µs before a run and 47 µs
during it, which would have moved the CPU bar by half. The fastest batch gave 38 to 41 µs in most later runs, and is the
stricter yardstick, so that is reported, with the median under load beside it.

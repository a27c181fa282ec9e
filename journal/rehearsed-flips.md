# Letting writes go on during a large revocation

## The problem

A local write descends from the whole log, and its SQL must see what its parents mean. So once a revocation was saved, every
write waited for the tables to flip. In `bench storm` the longest waited 613 to 815 ms, against a bar of 500, after
[three rounds of making the flip faster](tables-flips.md). The wait also grows with the revocation, so no such round could end it.

## Options

1. **A faster flip.** Its floor is one goroutine writing 26,000 rows to SQLite. Not pursued.
2. **Save the revocation, and let writes leave it out of their parents until it shows.** Only reasoned about. Such a write lies
   after the revocation in the log and must show before it, but what is visible is a prefix of the log. Positions, the change
   stream and checkpoints all rest on that.
3. **Answer the write at once, and make reads wait.** Only reasoned about. It moves the stall to the reads.
4. **Flip the real tables, and serve writes from a stand-in.** Only reasoned about. The stand-in would have to publish a thousand
   snapshots and stop checkpoints, and the revocation would still have to wait.
5. **Keep the revocation out of the log, and flip a copy.** Chosen (47f21ce).

## How it works

Before a revocation or withdrawal is staged, the ledger says what it would cancel. If more than 4,096 verdicts would flip, it is
postponed. A branch of the tables is flipped on another goroutine, and then folds what has been shown meanwhile. Then the barrier
is staged like any other, and the branch takes the writer's place in the page store.

What keeps this safe is that **the copy is only a guess**. It is a fold of the same log under other verdicts, and the ordinary
`Advance` takes it to the true ones before anything is published. It is used if that is less work than from the real tables, and
otherwise dropped. Nothing about it is on disk that a root points at, so a crash forgets it. The writes that were saved
meanwhile are concurrent with the revocation, exactly as if it had come half a second later.

The three ways in wait differently. A local action is forgotten and made again, an import resumes in the middle of its batch, and
the peers' loop simply takes no step. My first plan was to let gossip go on admitting what does not descend from the barrier. But
a parcel that waits at the head of a feed is how gossip recognises a missing ancestor, and starts a rescue. A pause is what the
peers saw before, and within a round trip nearly all that they send descends from the barrier anyway.

The longest write fell from 613 ms (705 at worst) to 111 (129) at 1M, and from 815 to 142 (159) at 12M, and the revocation takes about as
long as it did. [The benchmarks](first-benchmarks.md#the-guards) have the runs.

## What it costs, and what bounds that

- **The revocation is saved and acknowledged later**, by the length of its flip. It shows about when it did before.
- **Each hop would add its own flip.** So a replica offers a postponed barrier to its other peers at once, and one that has not
  written for five seconds does not rehearse. The offer has a test, but its gain in a large network was not measured.
- **A thief's hundred flips must still be judged together.** After a rehearsal all barriers pass until it has been shown, so a batch
  of them costs one. Looking ahead stops after 25 ms in a step.
- **Verdicts are worked out twice**, and the row cache is flushed before the branch is made. Writes wait for both, and that is
  most of the wait that is left. The first still grows with the revocation, at under a microsecond an operation.

## A stall that the benchmark did not see

`write_max_ms` counts only the writes that overlap a revocation. With it down to 108 ms, a trace of the same run showed a write that
took 287: the next checkpoint wrote all the flipped rows' state at once. An earlier change had put that checkpoint off for two seconds, so that
the queued writes went first, which also moved it out of the measurement. Now it is not put off, and its rows are written 128 at a time with steps
between (d8fc56d). My first version of that took the peers' operations that had queued during the flip for a backlog, and flushed at once after all.

## Checks

The random histories are now also delivered with rehearsals, which begin well ahead of their barrier, fall behind, span schema changes,
checkpoints and crashes, and are adopted even when they are wrong. 400 seeds agree with the model. Not undoing the old writer's pages on
adoption fails the usual seeds, and so does trusting the guess. The outside check held every promise (seed 1) against a build that rehearses
any flip at all, which adopted 69 rehearsals under its faults.

## Left

Writes still wait for a policy change that cancels many operations, for an index that a schema change builds, and for a flip on a
replica that had not written lately.

## Later: by rows, and cascades too

Counting verdicts missed most of the cost. Thirty operations can hold 300,000 rows, and one delete can hide 200,000, and a stolen coordinator's key held up honest writes for 14 s and 7 s that way.

**Finding the cost.** Trying a step under a budget cannot work, since by then the operation has its place in the log. A counter of descendants in each parent would cost every insert a write to all its ancestors. So
the tables are asked beforehand: a search through the indexes, which stops at 8,192 rows, and is made only for a flip or for a change to a table that has children. That took 2% of a replica's time at the peak rate, nearly all for new tasks, so a Bloom filter of the rows that have ever had a child now comes first. Changes that are small alone count together until the next save.

**Rehearsing an operation** is harder than rehearsing verdicts, because a write is named by its position, and nobody knows that yet. It is folded under a provisional one. When it is in the log, one step cancels
that and applies the true one, which changes no row (afd3078). Until that is shown, other changes that could cascade wait, since the tables would give a stale estimate: deleting a parent and inserting it again in one batch got through otherwise, by our reasoning.

With 200,000 rows hidden and shown four times, the longest local write took 273 ms, on a machine with a load of 100.

**Not covered.** A row that loses a `UNIQUE` value takes its children with it unforeseen. A recount reads about ten bytes for each addition after it, in the step. A device's own large cascade, and a schema change that drops or adds a
constraint, are done in the step too. Whatever descends from a postponed operation waits with it.

# The cost of parents

## The problem

Among 1,000 replicas at peak an operation names 330 parents. In a profile of 14 of those replicas at d1f4570, work done once for each parent was 31% of the processor time, or 52 µs of 170. The machines had no
time to spare, and that decided the p99 ([falling-behind.md](falling-behind.md)).

## Fewer parents?

We looked first for a design that avoids the cost, and found none that is free. These were reasoned about, and not built.

A write must name all that its replica shows and nothing else covers. An operation is covered only once a write that saw it has spread in turn, which takes about 400 ms. So the heads are the
last 400 ms of operations, less what the replica's own last write covered.

| idea | why not |
| --- | --- |
| Show a neighbour's write at once, since it covers most heads | It gives about 210 parents, and was measured before: the next hop then waits for that write, and the p99 rises by 100 ms ([where-the-delay-goes.md](where-the-delay-goes.md)). Pushing the missing ancestors too spends the pushes later, when they are worth less |
| One write in a hundred, chosen by lot, is flooded and shown at once | About a quarter fewer parents, for as many bytes as it saves, and a third way of spreading |
| Merges without an author, which all replicas would make alike | Replicas cannot agree on a set sooner than its operations spread |
| Name only what was read | A change stream reads everything |
| A hash of the set that can be summed, and so needs no sorting | A sum must have about 1,500 bits to resist Wagner's attack with 1,024 terms. Adding 330 of those costs nearly as much as SHA-256 |
| BLAKE3 for the parents' hash | About 4 µs less with AVX-512, and 20 more on a phone, which has instructions for SHA-256 only |

## Cheaper parents

Each parent was looked up in the log's index three times: for its id, for validation, and when the child was appended. An entry there has 88 bytes, and the caches are cold at every step. 7f69b6e changed that.

- **Validation looks at a few parents.** Nearly all are *ordinary*: in the root, with every version of the schema in their past, and on a chain that has not forked. Those differ only in depth, so the deepest stands
  for them all. A new version or branch ends the *era*, and every parent from before it is looked at again. The parent rule asks for the whole list when it needs it.
- **Ids, depths and the log's check of them come from dense arrays** of the last few seconds.
- **A waiting operation holds its parents as a sparse bitmap,** so they are sorted once, and not again for each copy that is sent. The log uses the same sorter.
- **Ids are sorted by rank in a bitmap,** with no table to clear and few branches to mispredict.

Side by side in `crowd`, with 390 parents, on a busy machine: 168.5 µs before and 157.5 after. That benchmark sends few copies, so it leaves out most of the gain in encoding.

## What is left

About 26 µs of the 157: 7 for SHA-256, and a dozen passes of 1 to 2 µs each.

## Wrong guesses

- That the gain would be 13%. A pass that does next to nothing still takes 2 to 3 ns a parent on these processors, and we had counted on 1.
- That `append` in a loop is free when there is room. The possible call made the compiler keep the loop's variables on the stack.

# Stamps and theft

## The problem

After a revocation, rows must be as if the thief's writes had never been made. The fold undid those writes correctly. What outlasted the revocation was what the thief had made honest
devices sign. An insert of a key that had been used before recounted its counters for good, and named one operation as its cause, taken from a blame that the fold carried from step to step.
The protocol, the slow model and the outside check all agreed on this, so none of them objected. Nine bugs in [bugs/](bugs/) came of it.

## The rule

**An insert never decides that the old row is over.** What removed the row decides that, for as long as it is live. **And nothing is ended by a number:** writes name the writes that they have seen.

- A reference names the inserts of its parent that its writer held, as a version vector: a dot for each author, with a depth. It holds while one of those *stands*, which is to say that it is live, follows the last delete, and is not ended.
- A delete ends the inserts before it, and carries nothing. An insert always adds, and the fold starts the counters afresh at the first one after a delete.
- A cascade is recorded nowhere, so the next insert stands in for it. It ends the writes that it has seen and no others, as in an observed-remove set. So concurrent inserts never end one another, whatever their writers held.
- It does so only while its cause holds. That is a condition on verdicts, in disjunctive normal form, since a row can be hidden by either of two deletes, or by a move and a delete together, and a thief can cover an honest cascade with writes of its own.
  A cause names operations by id, so it may mention leftovers, and any number of them.
- An insert says whether its writer knew that the key had been used. Until one has, or a delete, every reference holds. After that, work that names only a cancelled insert goes with it.
- The writer works the cause out from the rows' histories when it signs. Where it reaches a bound, the cause holds less often than it should, so that a row inherits and nothing is lost.

The fold only evaluates the condition. An operation that has not come is not live, and the fold looks at the row again when it does. So however the writer's search is bounded or mistaken, it cannot split replicas.

## Options

1. **Mend the blame, and keep one cause.** Only reasoned about. Whichever of two operations is chosen, revoking the other gives a wrong answer.
2. **Generations, with causes that name parents.** Built first. A row's generation was a number that a delete or an insert raised, and a reference named one. A number that must exceed all that its writer holds takes on a thief's, and two writers who hold
   different writes choose different numbers. So concurrent inserts ended one another, and each patch for that made rows inherit. Eight bugs came of it, from [live-thief-parts-retypers](bugs/fixed/live-thief-parts-retypers.md) to [revived-cascade-unheard](bugs/fixed/revived-cascade-unheard.md).
3. **Have the fold decide whether a cascade had removed a row,** with no cause at all. Built later for foreign keys inside a primary key, and [taken out again](bugs/fixed/stale-insert-adds-up.md). Otherwise only reasoned about. It is exact, but each insert would depend on the history of every row that its row ever pointed at, and a liar chooses how long those are.
   Rows in a cycle would need a second fixed point. Dropping a foreign key would bring old counts back, unless the fold went on evaluating it. And a change stream, which reads only the log, could not tell a writer what it had lost.
4. **Name inserts by id.** Only reasoned about. A cut may keep any beginning of a chain, so a child would have to name every insert that its parent ever had. A depth for each author covers them all. A seq would not, since a restored device repeats those.
5. **The rule above.** Chosen.

## The judge

`TestRowsAreAsIfThievesHadNeverWritten`, in internal/testing/scenario, keeps a book of what honest people did, and knows nothing of the protocol. On both flood schemas, two thieves write by SQL and forge any stamp, and are
revoked and reinstated at random. One also revokes honest people. Meanwhile three honest devices write apart. At the end the tables must be what the book says. Honest deletes happen only while the honest devices are in touch, and the thieves do not fork.

It excuses only honest work on a row that no honest person had inserted, and only if that key was then used again. It failed 86 of its first 200 seeds under the rule of b834b71.
With generations it needed three more excuses, which are gone. To search further:

    go test ./internal/testing/scenario -run AsIfThieves -first 1000 -seeds 2000

`TestRowsThatCascadesRemovedAreEnteredAgainAsInSQLite`, beside it, has what the judge lacks: trees that change shape, long histories of few keys, and wrong clocks. It compares the tables with SQLite's after each write and each revocation.

    go test ./internal/testing/scenario -run CascadesRemoved -first 1000 -seeds 120 -tree-writes 800

## What it costs

- The format of a change. A reference takes 13 bytes, and 12 more for each further key that has inserted the parent. A cause takes 32 bytes for each operation that a transaction mentions.
- A write that sets a foreign key reads the list of its parent's inserts. An insert of a key that was used before reads that row's history, and its ancestors' if they are hidden.
- The fold's work for a step grows with the inserts of the rows in it that have been deleted or replaced. Only a thief's allowance bounds that.
- A delete ends the children of every insert that precedes it, also of one that its writer had not seen. So if two devices each delete a row and enter it again while they are apart, the children of the earlier are hidden, as its counts always were.

## What remains

- [many-keys-clock-lasts](bugs/fixed/many-keys-clock-lasts.md), which is what is left of [lifted-clock-lasts](bugs/fixed/lifted-clock-lasts.md).
- [many-keys-row-inherits](bugs/fixed/many-keys-row-inherits.md).
- [stale-insert-adds-up](bugs/fixed/stale-insert-adds-up.md) and [stale-insert-merges-by-column](bugs/fixed/stale-insert-merges-by-column.md).
- [retyped-total-adds-up](bugs/fixed/retyped-total-adds-up.md), which has no cure.

Honest work on a row that only a thief had inserted goes with that row, as docs/guarantees.md has always said.

## The searches

| search | commit | seeds | failures |
| --- | --- | --- | --- |
| the judge | 62cbae58 | 2,000 from 120000 | none |
| the judge, with `-size 400` | 62cbae58 | 600 from 130000 | 130138, where two thieves' deletes filled a cause. That is mended |
| the judge | fc8614ea | 2,000 from 150000 | none |
| the slow model, with crafted stamps, random orders, batches and restarts | 62cbae58 | 1,250 from 120000 | none |
| SQLite | just before 62cbae58 | 300 schemas from 110000, of 100 transactions each | none |
| a hub and a phone, with [groups](#groups) | 8292ab41 | 600 from 1000 | none |
| the same, with tags cut to two bits | 8292ab41 | 400 from 5000 | none |

The commands are those above, `-run RandomHistories` in the same package, and `go test ./internal/testing/differential -run OneDevice -seed 110000 -transactions 30000`.

## Groups

An independent check looked for splits between replicas that hold different groups, and found none.

`TestAGroupShowsTheSameWhateverElseIsHeld`, in internal/store/tables, crafts causes, anchors and dots that name operations of any partition, and ids that differ from real ones in the last byte.
A hub holds two groups, and a phone one. Both keep changing what they follow, change verdicts, crash, and adopt or discard speculations. After each step the rows must be those of a plain replay
of each partition with the root alone, and at the end the two state hashes must be equal. A fold that let another group's operation count for a cause failed 1 of 20 seeds. To search further:

    go test ./internal/store/tables -run GroupShowsTheSame -first 1000 -seeds 600

Keys whose tags collide are too costly to make. So the search was also run with `OriginOf` changed to keep two bits of each tag, which makes authors, ids and the tag for anyone collide all the time.
That shows that replicas still agree. It does not show that a key with another's tag could do no harm.

`TestACauseThatNamesAnotherGroupSplitsNoReplicas`, in drop_test.go, takes linked replicas through narrowing, a drop and regaining the group, and compares each partition's hash with the hub's.

Two further suspicions came to nothing. No thief can hide a row by rewording a `CHECK` and then be revoked, since only founders change the schema.
And a deferred child cannot be signed before its parent, since a schema change is refused while a deferred key is broken.

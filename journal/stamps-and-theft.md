# Stamps and theft

## The problem

After a revocation, rows must be as if the thief's writes had never been made. The fold undid those writes correctly. What outlasted the revocation was what the thief had made honest
devices sign. An insert of a key that had been used before recounted its counters for good, and named one operation as its cause, taken from a blame that the fold carried from step to step.
The protocol, the slow model and the outside check all agreed on this, so none of them objected. Nine bugs in [bugs/](bugs/) came of it.

## The rule

**An insert never decides that the old row is over.** What removed the row decides that, for as long as it is live.

- A delete ends its row by itself. It already ended the children, by its generation. Now it ends the counts too: an insert always adds, and the fold makes the first such addition after an ending a recount.
  So the usual retyped row needs neither a generation nor a cause.
- A cascade is recorded nowhere, so the insert stands in for it, with a cause. That is now a condition on verdicts, in disjunctive normal form. One operation was not enough. A row can be hidden by either of two deletes, or by a move and a delete together,
  and a thief can cover an honest cascade with writes of its own, which takes a negated term to see through.
- The writer works the cause out from the rows' histories when it signs. The fold keeps no blame, and the writer's own grant is never a cause.
- A change has another write's time only while that write is live: see [lifted-clock-lasts](bugs/lifted-clock-lasts.md).

The fold only evaluates the condition, from the verdicts on the operation's own parents. So however the writer's search is bounded or mistaken, it cannot split replicas.

## Options

1. **Mend the blame, and keep one cause.** Only reasoned about. Whichever of two operations is chosen, revoking the other gives a wrong answer.
2. **Have the fold decide whether a row had been removed,** with no cause at all. Only reasoned about. It is exact, but each insert would depend on the history of every row that its row ever pointed at, and a liar chooses how long those are.
3. **Name causes by id, and not as parents,** which would lift the limit on their number. Only reasoned about. An id need not be in the operation's past, so the fold would have to watch for it to arrive.
4. **The rule above.** Chosen.

## The judge

`TestRowsAreAsIfThievesHadNeverWritten`, in internal/testing/scenario, keeps a book of what honest people did, and knows nothing of the protocol. On both flood schemas, two thieves write by SQL and forge any stamp, and are
revoked and reinstated at random. One also revokes honest people. Meanwhile three honest devices write apart. At the end the tables must be what the book says. Honest deletes happen only while the honest devices are in touch, and the thieves do not fork.

Before a thief could revoke in it, it failed 86 of its first 200 seeds under the old rule. It found faults in the first form of the rule. Concurrent inserts after a cascade took different generations because of a cancelled write, and do so still because of a live one. A child in a group could give a root row's insert a cause that outlasted the thief.
A thief's delete could keep a child from counting as something to inherit. And a cause left out an honest delete that a thief's revocation had cancelled for the moment. To search further:

    go test ./internal/testing/scenario -run AsIfThieves -first 1000 -seeds 2000

## What it costs

- The format of a cause, and the meaning of an insert's addition after a delete.
- An insert of a row that a cascade hid reads its ancestors' histories, and has a few more parents. A transaction whose causes need more than 896 is refused.
- A row with a counter keeps one more byte of history for each insert, and a delete of it reads the newest part of that history.
- A total that somebody types in again from memory is added to the old one when the thief is revoked, as two inserts of one key always were. The operation does not say whether a number is a delivery or a total.
- A row that only lacked its cancelled insert gets its children and additions back when it is inserted, so that insert can show more than it wrote.

## What remains

- [many-keys-clock-lasts](bugs/many-keys-clock-lasts.md), which is what is left of [lifted-clock-lasts](bugs/lifted-clock-lasts.md).
- [live-thief-parts-retypers](bugs/live-thief-parts-retypers.md).
- [unseen-child-outlasts-delete](bugs/unseen-child-outlasts-delete.md).

The rule also brought five bugs of its own. Each entry says why the old bug was worse.

- [retyped-row-inherits](bugs/retyped-row-inherits.md), which the judge meets with seed 52047.
- [reused-key-inherits-children](bugs/reused-key-inherits-children.md).
- [revived-write-beats-later](bugs/revived-write-beats-later.md), since fixed.
- [root-delete-names-cancelled](bugs/root-delete-names-cancelled.md).
- [many-causes-refused](bugs/many-causes-refused.md).

## The review

A reviewer who did not write the rule looked first for a way to split replicas, and found none, by reading or by search.

- The search against the slow model, with crafted stamps, random orders, batches and restarts, ran 1,100 fresh seeds (70000 to 70499, and 71000 to 71599). No table differed from the model's.
  Nine seeds failed for other reasons. Three were faults of the test, now mended. In six a barrier was foreseen to cancel other operations than it then did.
  Seed 71148 still does so in some runs, for a change of policy. Its cause was not established.
- The judge passed 2,000 fresh seeds (80000 to 81999), after the fix of [long-history-fakes-cause](bugs/long-history-fakes-cause.md). It does not write often enough to find that bug.

The fold's work for a step grows with the history of the rows in it. After a thief had given one row 100,000 endings of one generation, each further one took about 50 ms on a loaded machine, and an honest addition 13 ms.
Only the thief's allowance bounds that. From reading, back-dated recounts had a like cost before.

The judge's other excuses were read too. Honest work on a row that only a thief had inserted goes with that row, as docs/guarantees.md has always said.

# Conflicts and settlements

**The problem.** Three bugs had no fix, because two intents make the same bytes: [same-recount](bugs/fixed/same-recount.md), [retyped-total-adds-up](bugs/fixed/retyped-total-adds-up.md) and
[handover-drops-concurrent-edit](bugs/fixed/handover-drops-concurrent-edit.md). Lives add a fourth case: an addition that is concurrent with a delete and a new insert is now in no row.
And a clash over a bed hid an evacuee with his medication. Freeing the bed did not bring him back, and inserting him again left the medication behind.

**The decision.** The rows stay a function of the operations. A list, which is another such function, shows what a person must decide, and one call decides it.

## How a stranded write is applied

| option | what happens |
| --- | --- |
| Copy it with an ordinary update | Two coordinators who are apart add the same 100 twice. A thief's amount outlasts the thief. If the delete was a thief's, the 100 is in both rows afterwards |
| The last settlement of each target row counts | Needs nothing across rows, but two coordinators who choose different rows still double the amount |
| **The last settlement of the write counts, while that write is live and in no row** | Chosen |

The first plan judged a settlement by the target row's policies alone. Whoever may write any row of the table could then sign a later settlement, and so take an applied amount out of a row that it may not write.
So the marker is a copy of the settled change, on that change's own row. The existing checks of policies, groups and barred writes then judge both rows, with no new code.

The condition must not depend on itself, or replicas could differ by the order of arrival. Reading found three ways in which it could, before any was built.

- An application that sets a foreign key or a `UNIQUE` cell can hide or revive the row that strands the write. Such cells go in an ordinary write, and an application that has one is invalid.
- A concurrent schema change can constrain a cell afterwards. The application is then idle, and the conflict is listed again.
- A delete can have an anchor on an application, and a cause can name one. So anchors and causes take an idle settlement for live.

A row's history knows only whether an operation is live, not a change. So a settlement is a whole operation, and the fold makes it idle by the path that a verdict takes. The merge has no other knowledge of settlements.
A marker settles only a change in its past. Otherwise each later write to the row would have to ask whether the change had come.

## The two counts

To apply `saved_back` or `entered_again` is an ordinary recount. Two devices that do so write the same number. A negative addition under a condition was considered, since it would keep additions
that the settler has not heard of. But it would have to stop counting when another device recounts, which is a second condition in the fold. So the recount has a recount's usual cost.

The mark of a saved counter holds the value that its writer saw. The list compares that with the total before the write, so it asks the graph only about rows in which the two differ.

## Who had seen what

A write is not stranded if whoever removed its row had seen it. Deletes could sign what they had seen, at 12 bytes for each author and a walk of the row's history. That says nothing of a cascade's children, which are the usual case.
So the list asks the graph. The search leaps along authors' chains, so a yes takes a few reads and a no reads what is concurrent with the write.

No operation in the root has one of a group in its past. By the graph alone, closing a shelter would list every group's stock there, on a single device. Across partitions the list at first went by time alone,
which [hid an earlier write that the deleter never had](bugs/fixed/root-delete-hides-unseen-write.md). The deleter now says what it has seen, with a merge in the group.

## The change stream

Asking the tables takes a flush, so the stream asks only about the writes that it suspects.

| option | result |
| --- | --- |
| Guess from the log: another device's insert, delete or claim, and a parent's removal that had not seen the write | Missed a conflict in 19 of 500 random histories. It was a second, partial copy of the rules of hiding |
| **The fold lists the keys whose lives it has hidden, removed or joined.** The stream asks when a row that its last answer rested on is among them | Chosen. It missed none in 200 |

Only a saved counter is still watched in the log, since an ordinary addition can make it a conflict.

## Evidence

`TestCrowdedHistories` compares the rows and the list with the slow model. Of 300 of its histories, 101 ended with an application that counts, 79 with an idle one, and 298, 43, 55 and 16 with the four kinds of conflict.
[The slow model of lives](slow-model-of-lives.md) has the long searches.

## What it costs, and what was not measured

Only the first was timed.

- The list reads the merge state of every row, and from the log all the writes of each row that is deleted, hidden, entered twice or saved back. So it grows with all that has ever been deleted, and a large table can exceed a query's time.
  At first it decoded a large operation again for each of its rows, and an independent check measured 6.3 s for 1,000 deleted shelters. It now takes about 100 µs for each such row: 0.3 s for that case, and 1.7 s for 8,000, on a busy machine.
- Every change of verdicts or of the schema, and every start, reviews all settlements. Each review of a key reads its history and its settlements.
- A change that saves a counter back writes one entry of an index.
- A stream flushes the tables when one of its device's latest rows is removed or hidden. If that device has saved a counter back, it decodes each operation a second time.
- The list is not bounded. Two devices that each record the first delivery of an item make an `entered_again`, though both amounts are right, and someone has to dismiss it.

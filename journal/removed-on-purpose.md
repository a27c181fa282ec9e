# When a write has been removed on purpose

**The problem.** A write in no row was left off the list of conflicts if any removal above it had the write in its past. In an independent check's stories, 159 of 2,997 additions were neither shown nor listed.
Five bugs were five ways to hold a write without seeing it: it was stranded already, cancelled, under another parent, in a group that had been left, or behind a dismissed conflict.

**The rule.** An operation has removed a write only if its writer's tables showed the write before, and did not after, and the row that SQL showed went too.

| option | what happens |
| --- | --- |
| One more condition for each bug | The five conditions miss a row that a lost `UNIQUE` value hid, and a move by a thief who is later revoked. Not built |
| Each delete signs what it removed | Needs a new field, is as large as the cascade, and says nothing of old deletes. Not built |
| A real past view for each removal | Blank tables cost as much as folding 1,000 operations, and a past view needs the ledger's lock. Not built |
| **A view that works out single lives on demand** | Chosen. It is a second statement of the rules of hiding, so the slow model checks it with whole folds |

**Wrong guesses.** The views first kept the present order of writes. A write that is anchored behind a thief's clock moves when the thief is revoked, so an operation seemed to have removed its own insert.
One of 100 stories of thefts found that. Claims were first given no time, which put an orphan's claim in the wrong life.
And a removal first counted for good. But a concurrent move, or the revocation of a thief's, can save the row, which may be lost by accident much later. Such a removal now accounts for nothing.

**Evidence.** `TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt` knows only what SQL showed to each device, and restores the hidden rows to see what they hold.
Its judge failed 141 of 200 stories before. Both searches pass on hundreds of seeds that were not used while fixing.

**What it costs.** More is listed, also of old histories, and builds list differently until all are upgraded. A delete in the root always signs its witnesses. The first removal that a list meets reads every revocation.
A removed row takes 30 µs to examine, and took 13. A removed chain of 9,000 rows takes 0.4 s, and took 39. A parent that was replaced 2,000 times, each time with a child, takes 1.8 s, and took 0.3; that grows with the square.

## Rows with one life

**The problem.** The first list after 300,000 removals took 3.3 s on eight cores, against a bar of 1 s. Each row had its operations decoded twice, and 255 allocations made for its trail and two views.

| option | what happens |
| --- | --- |
| Examine suspects in the background, and save the result with the tables | Every phone would pay for a list that few ask for, and each revocation would void the result. Not built |
| Examine one row, and take its word for those with the same history | Helps only rows that were written in bulk. Not built |
| **Apply the rule to the merge state** | Chosen. If a row has had one life, and its remover held all its writes, the remover's tables had the row as the merge state has it now. Only its parents need views, once for all their children |

The short way may only say that a row has no conflict. Any doubt sends the row the long way: a second claim to its `UNIQUE` value, a cancelled write among live ones, an anchor, or other constraints at the time of the removal.
For the check, every row that it cleared was also examined the long way, through the long searches of testing/scenario and the acceptance tests of rows. The two never differed.

Processor time for each removed row, in µs, on a busy machine:

| | before | from the merge state | and with an index of chains |
| --- | --- | --- | --- |
| `BenchmarkFirstListOfConflicts`: bulk inserts, and 30 cascades | 55 | 9 | not timed |
| `…AfterSmallWrites` with 60,000 rows: an operation for each write, a `UNIQUE`, and three ways of removing | not timed | 62 | 18 |

**Wrong guess: that the first benchmark was the hard case.** Once each row has operations of its own, most of the time went in asking whether the remover had seen each, by some twenty random reads of the log's index.
A list with many suspects now reads that index once, in order. In a chain with no fork, what a remover has seen is a prefix, so one answer serves for all earlier writes.

**The wait.** On a machine that ran only benchmarks, the first list of `BenchmarkFirstListOfConflicts` took 4.2, 3.8 and 3.5 s at 2f309bff, and 1.2, 1.2 and 1.3 s at 57984d0d. The eight forks then waited for the one lock of the cleared keys.
With 64 locks it took 0.86 and 0.76 s, beside 1.16 and 1.00, on a busy machine. So the bar is met for rows that were written in bulk, given eight cores. Rows that each have operations of their own take twice the processor time, and miss it.

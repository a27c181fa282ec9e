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

# A call is its insert in the log

**The problem.** At b0b9117f the log, the table `calls` and the decider's queue each had a version of a call. Events patched the queue, and the table settled any doubt.
So a decider whose tables hid the group dropped calls, a `REPLACE` escaped its `UNDO`, and a call that was live again stayed undone.

**The rule.** A call is due while it has a live insert, and has no decision, has been undone, or has been refused for arguments that no live insert has. An undoing is due while the last decision has confirmed arguments that no live insert has.
Nothing else changes the queue. Each block must have the last in its past, and each undoing must follow a matching confirmation. The replay judges a decision as its signer, by the inserts in its own past.

| question | options | chosen, and why |
| --- | --- | --- |
| What the audit keeps | Each call's texts, or hashes and positions | Hashes, with a seed that no peer knows. The decider reads the texts from the log, once for each operation in a save, where it ran a query for each call |
| A procedure with no `UNDO` | Record `kept`, or leave the call be | Leave it be. The docket goes by the present layout, so an `UNDO` that is added later does run |
| What a repeat gets while its call is undone | `undone`, or `pending` | `pending`. Only a live call shows, and it is about to run again. A caller that was told `undone` would call again under a new id |
| The order of calls that are live again | That of their undoings, or their first | Their first. Undoings run backwards |
| Whether an undone call was cancelled in the undoing's past | Work the verdicts out for each block | Only if the call is live now, and once for each run of undoings |

**The cost.** `TestALongQueueKeepsEachCallersOrder` saves, decides, witnesses and replays 20,000 calls. Run alternately on four cores of a crowded machine, it took 24.3, 23.5 and 22.5 s of user time at b0b9117f, and 23.2, 24.0 and 20.9 s at 33bc9191.
That commit had no guarding triggers, which have come back since. The lab's `decisions` was not run.

**The searches.** `TestADocketIsAFunctionOfTheLiveLog` compares the docket with the rule as it is worded. `TestNoFeatureChangesAnAnswerInRandomStories` draws migrations by two founders, raw SQL, settlements, heirs, cuts, withdrawals, moves, restores and handovers,
and compares the tables with a serial run on plain SQLite.

# Purges in hindsight

**The problem.** Before a constraint is dropped, a sole founder deletes the rows that it hides and writes the NULLs that it shows. If a thief had deleted the parents, revoking the thief brought back
[the parents without their children](bugs/fixed/dropped-key-keeps-thiefs-cascade.md).

**The rule.** A change of such a *purge* is no write if, by the present verdicts, its writer would have seen the row or the reference. That reads only the purge's past, so one pass in the log's order decides it, and the writer signs no guess about causes.

| option | result |
| --- | --- |
| Partings in place of the deletes | Failed on a cascade through two dropped keys: see the bug's page |
| Refuse the drop until the founder confirms the deletes | Every founder would confirm, and the rows would still not return |
| Judge every adjustment at every start and every change of a verdict | A trial. Right, but a start took 9.8 s and the revocation 23 s, with 50,000 removed rows |
| Also require that the writer's own view hid the row, so that nothing is judged while the verdicts are the writer's | Not built. Judging on arrival turned out to cost little, and a newcomer would have had to judge in two views |
| **Judge on arrival, keep the answer in the checkpoint, and judge again only after a verdict on an earlier operation has changed** | Chosen |

50,000 removed rows, half of them by a thief, through the command line. Seconds of user time, one run each on a busy machine:

| | caf34bae | a step for each purge | one step for all |
| --- | --- | --- | --- |
| the drop | 3.8 | 4.1 | 4.0 |
| a peer's import of the drop | 2.5 | 2.5 | 3.1 |
| revoking a member who wrote after the drop | 0.04 | 0.04 | 0.04 |
| revoking the thief | 0.04, and no row returns | 8.8, and 25,000 return | 1.8 |
| a later start | 0.03 | 0.03 | 0.03 |

**Three choices in the rule.**

- *Only the founders' operations are purges.* Judging a change reads the outlines of its row and of the rows above, which a member could make long. So the deletes that a submitter makes for several founders are not judged. Those end only a hidden life that would join a row which shows, and its writes are listed as `stranded`.
- *A delete ends every earlier life of its key,* so it is in vain only if each of those would show, or has been parted from. The trial asked for any one life, and would have merged an honestly removed life into the row that returns.
- *The history passes over a change in vain,* in the two places that read entries. The trial put a new test at each of twenty uses of a verdict.

**What I missed.** A founder whose clock read 1970 signed its own deletes with the time 0, and with anchors. Those were taken for purges, and were in vain at once. `TestRandomHistories` writes with such a clock, and caught it. A request now has a time of at least 1.

**Evidence.** `TestCrowdedHistoriesWithPurges` compares the fold with the slow model, while verdicts change and constraints and tables are dropped around purges that are right or wrong. About half of its histories have a delete in vain, and one in forty an update.

# Finds whose fixes were lost

Commit 4ca93e17 had sixteen fixes and twelve new finds on top of caf34bae. It failed CI, never reached `main`, and its branch is gone.
This page has all that is still known of those finds, and what became of each when it was looked for again.

| what was remembered | looked for again |
| --- | --- |
| A CSV update wipes another device's addition | Reproduced on real processes, and fixed |
| A restored hub deletes a row through a view | Reproduced on real processes, and fixed |
| Two more ways to lose a photo | The details are lost. Two ways were found afresh, and may be the same: a device with no link erases the only copy of a photo whose thief was revoked in time, and a liar's "I keep it" makes a device that has left delete the last copy |
| `TestRandomHistoriesUnderRules1`, seed 91830065: a counter is 500 too high | Reproduced. The writer of rules 1 was wrong, and [is gone](standard-raise.md) |
| `TestCrowdedHistoriesWithBlanks`, seed 91830106: a conflict is not listed | Reproduced, and [fixed](bugs/fixed/short-census-hides-orphan.md) |
| `TestRandomHistoriesUnderRules2`, seed 91830050: a revocation that was meant to keep work cancels some | It passes on caf34bae, so a lost fix caused it |
| testing/stories, seed 821 | Reproduced. The status now [asks for its owner's word twice](one-meaning-of-synced.md#story-821) |
| The outside check's `floods`, seed 8210: a replica stalls for 25 s on a quiet machine | Reproduced, and most likely the check's own fault. See below |
| About a dozen differences from SQLite in testing/differential, with no seeds noted | **Not reproduced.** See below |

The other finds are not remembered at all. The outside check had found P6, P7, P15, P16, P17, P29 and P84 broken on that commit.

## The stall in `floods`

Three runs of three stalled in `nested-forks`, on a busy machine: two on caf34bae, and one just after it. In two the replica was idle and had no link. A build that logged each closed link showed why, in one of those.
The replica had blamed the feeder for "an answer to a request for a list that was not made", and so refused it for 30 s. In the third the link was open, and some 4,000 operations waited for their ancestors.

The check's liar had no layout for the message `Unwanted`, and read that message's fields as further messages. So it could see a request that nobody had made, or miss one. It now passes over every added message whole.

With that fix the feeder's trees arrived in all three further runs of seed 8210 on caf34bae. One held. Two missed the 30 s for converging afterwards, at a load average of 350 to 500 on 32 cores, and one of those was stopped early.
The first guess was that a walk of ancestors had met a fifth branch, and that the replica was at fault.

## The differences from SQLite

These found none on caf34bae: 150,000 transactions on the seeds from 91830000 to 91831499, 80 seeds of the search of lives, about 80 of the search of netting, and 150 s each of `FuzzEvaluator`, `FuzzStatement` and `FuzzBindingLiteralsChangesNoInsert`.
The lost search may have used other seeds, or a generator that was lost with it. So those differences may still be there.

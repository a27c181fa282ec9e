# Finds whose fixes were lost

Commit 4ca93e17 had sixteen fixes and twelve new finds on top of caf34bae. It failed CI, never reached `main`, and its branch is gone.
This page has all that is still known of those finds, and what became of each when it was looked for again.

| what was remembered | looked for again |
| --- | --- |
| A CSV update wipes another device's addition | Reproduced on real processes |
| A restored hub deletes a row through a view | Reproduced on real processes |
| Two more ways to lose a photo | The details are lost. Two ways were found afresh, and may be the same: a device with no link erases the only copy of a photo whose thief was revoked in time, and a liar's "I keep it" makes a device that has left delete the last copy |
| `TestRandomHistoriesUnderRules1`, seed 91830065: a counter is 500 too high | |
| `TestCrowdedHistoriesWithBlanks`, seed 91830106: a conflict is not listed | |
| `TestRandomHistoriesUnderRules2`, seed 91830050: a revocation that was meant to keep work cancels some | It passes on caf34bae, so a lost fix caused it |
| testing/stories, seed 821 | |
| The outside check's `floods`, seed 8210: a replica stalls for 25 s on a quiet machine | |
| About a dozen differences from SQLite in testing/differential, with no seeds noted | |

The other finds are not remembered at all. The outside check had found P6, P7, P15, P16, P17, P29 and P84 broken on that commit.

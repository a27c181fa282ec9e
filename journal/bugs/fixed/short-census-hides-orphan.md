# short-census-hides-orphan: the fold and the list of conflicts disagreed on whether an edit was in its row

**Status:** fixed.

**Found by.** `TestCrowdedHistoriesWithBlanks`, at seed 91830106 of caf34bae.

**How it showed.** An orphan's note had been cleared, and the model listed that. The replica listed nothing.

**Cause.** An orphan is in its row if it follows any insert of a life that shows. A census reads back only to the last delete, and so missed a `REPLACE` before that delete which named a later life.
The fold then took the orphan for overrun, and the list took it for one that awaits a restore. How far a census reads also depends on cancelled inserts, in which replicas may differ.

**Fix.** Before it calls an orphan overrun, the census reads the rest of the history.

**Test.** `TestAnOrphanThatFollowsOnlyAnEarlyReplaceIsInItsRow` replays that seed.

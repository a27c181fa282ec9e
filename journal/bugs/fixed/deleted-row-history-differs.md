# deleted-row-history-differs: replicas with one hash mark different winners in the history of a deleted row

**Status:** fixed.

**Found by.** An independent check of histories and past views, at d1b82ab3.

**How it showed.** The hub starred 'fifth', and a phone that had been away 'third'.

**Cause.** A key's lives are joined only while one exists, so a deleted row kept the winners of whichever batch last ended with it present.

**Fix.** In a deleted row whose key was inserted more than once, the winners follow from the order of its writes alone. One answer that was recorded of d1b82ab3 has this bug, so the test of released folders leaves it out.

**Cost.** None.

**Test.** `TestADeletedRowHasOneHistoryHoweverItsWritesArrived` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** Compared four rows' histories on four replicas in each story; they agreed.

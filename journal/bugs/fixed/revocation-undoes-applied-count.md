# revocation-undoes-applied-count: revoking a thief takes out an amount that was applied over a recount

**Status:** fixed for the applications of rules 4.

**Found by.** An independent try at breaking the fix of [applied-recount-wipes-returned-addition](applied-recount-wipes-returned-addition.md), on real processes. d1b82ab3 does the same.

**How it showed.** A thief deleted a count of 100, which stranded an addition of 5. The row was typed in again and recounted to 100, and the 5 was applied, which gave 105.
After the thief's revocation the row had 100, and nothing was listed (P149). Likewise an applied count of 50 went back to the 100 that it was applied over.

**Cause.** A write that is back in its row has its own time, which is before the recount, and its application then writes no counter.

**Fix.** Each count of a returned write has one effect. That is at the write's own place, unless the last recount before the application follows the write: then it is at the application's.
The fold decides that for each counter, in the order of writes, so an applied count of 50 carries an addition that was applied after it.

**What was tried first.**

| attempt | what went wrong |
| --- | --- |
| Decide for a whole application | A write to two counters, of which one had been recounted, still lost that amount. And a later note that the application beat left the list |
| Count at the application's place if any recount follows the write | A phone adds 5 and then counts 50, and both are stranded. With the 5 applied, the revocation gave 55, though the 50 includes them. So a recount that has only come back with the write does not count |

**Test.** applied_count_test.go in internal/testing/acceptance/rows, and `TestAppliedCountsInCrowdedHistories` against the slow model.

**Cost.** The fold reviews a row's settlements if a recount arrives that may precede such an application. To do so for every recount took 45 ms each on a row of 20,000 writes. An application that an earlier build signed keeps its old meaning.

# proposal-saved-twice: a revocation that was submitted at two replicas was logged twice at one

**Status:** fixed.

**How it showed.** The second replica refused every write until a peer wrote. After a withdrawal it showed other rows and another hash than its peers, for good.

**Cause.** `Submit` looked for the operation only in the log, while a peer's copy waited in the window as a costly operation. Both were then appended.

**Fix.** `Submit` first stages whatever the window has of the proposal's chain, in the same save. The log also refuses an id that it holds, so no other path can do the
same.

**Test.** `TestAProposalThatWaitsInTheWindowIsSavedOnce` in internal/node/submit_test.go, which is the first reproduction. It fails without the fix with "the clerk can no
longer write".

**Cost.** An operation that forks its chain costs one more search by id.

**Attempts to break it.** An independent check undid `StageBefore`, and saw the test fail; and ran three seeds of `TestRandomRunsWithGroups` 96 times each on two cores of a loaded machine, with no failure.
Those can submit a proposal at two replicas. The paths of an import and of a peer were only read. The first reproduction no longer compiles, since `Submit` has gained an argument; the
test differs from it only in that, its name and two comments.

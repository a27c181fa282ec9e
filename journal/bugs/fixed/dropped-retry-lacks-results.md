# dropped-retry-lacks-results: the retry of a write in a group that had been dropped had no `results`

**Status:** fixed.

**How it showed.** A write with `RETURNING` and a request id went to the south, which was then dropped. Its retry got the first operation and count of rows, and no `results`, even after the south had been fetched again. The retry of a grant had no `ops` while the group was gone.

**Cause.** The results are a note on the operation's record, and an action's operations were found by reading back through the log. A drop deletes the records.

**Fix.** Before it deletes anything, a drop saves the notes in `requests.results`, as a cut does, and a retry looks there when its operation is not in the log. A drop and a cut now also save the operations of each action there. A drop that cannot save them fails.

**Test.** `TestARetryGetsItsWholeFirstAnswerAfterItsGroupIsDropped` in drop_test.go, which is the first reproduction with a grant in two groups, and with the group fetched again. It fails without the fix with "the retries get". `TestTheRetryOfAnActionHasItsOperationsAfterARepair` in internal/node/repair_test.go is for a cut.

**Cost.** The file `requests.results` has entries for actions too.

**Attempts to break it.** An independent check only read it, for a second drop and for an action that spans two dropped groups, which keep their answers. `requests.results` is read only up to its first bad entry or failed read. A retry whose entry lies beyond then has its operation and count of rows, and no `results`, and a drop at that moment does not copy those entries. That was not run.

# dropped-retry-lacks-results: the retry of a write in a group that has been dropped has no `results`

**Status:** open.

**How it showed.** A write with `RETURNING` and a request id went to the south, which was then dropped. Its retry got the first operation and count of rows, and no `results`, even after the south had been fetched again. The retry of a grant had no `ops` while the group was gone. The API promises the first answer.

**Cause.** The results are a note on the operation's record, and a drop deletes the record. [drop-forgets-request-ids](drop-forgets-request-ids.md) keeps only what is in the file `requests`.

**What was tried.** Nothing was built, since it was found too late to test a fix. A drop could put the notes in `requests.results`, as a cut does, and a retry could look there when its operation is not in the log.

**Test.** `TestBugTheRetryOfAWriteInADroppedGroupLacksItsResults` in bug_dropped_retry_lacks_results_test.go, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

# repaired-retry-lacks-results: the retry of a write that had come back through a repair had no `results`

**Status:** fixed.

**How it showed.** The retry got its operation and its count of rows, and not the keys that the first try had generated.

**Cause.** The results are a note on the operation's record in the log. Neither the salvage file nor a peer carries notes.

**Fix.** Before a cut, the notes of the requests that are still remembered go to the file `requests.results`, together with those of earlier cuts. A retry looks there if its operation has no note.

**Test.** `TestTheRetryOfARepairedWriteGetsItsResults` in internal/node/repair_test.go. Without the fix the retry has no results.

**Cost.** A new file. The results were still lost if their own record was destroyed or unreadable, or if the disk had no room for the file: see [destroyed-record-loses-results](destroyed-record-loses-results.md).

**Attempts to break it.** An independent check retried four writes after each of the 49 pairs of cuts of [repair-by-import-never-ends](repair-by-import-never-ends.md). None wrote twice or got wrong results. 26 of the 196 had no results, and never more than two after two cuts, as fits the loss of a destroyed record's own.

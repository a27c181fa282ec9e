# destroyed-record-loses-results: the retry of a write whose own record had been destroyed had no `results`

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** After damage to the log and a repair, one retry got its operation and its count of rows, and not its results.

**Cause.** The only copy of the results was the note on the operation's record. [A cut keeps the notes that it can read](repaired-retry-lacks-results.md), and a peer gives the operation back without one.

**Fix.** A save also appends the notes to `requests.results.N`, and fsyncs that before the log. There is one such file for each lap of the ring of request ids, and the last three are kept.
A retry searches them if it finds no other copy.

**Test.** `TestTheRetryOfAWriteWhoseRecordDecayedGetsItsResults` in internal/node/repair_test.go fails without the fix with "those of the retry are []". internal/store/replica/memocopies_test.go holds the search and the bound.

**Cost.** One more fsync, beside four, in a save that has a write with a request id; the time was not measured. The results of up to three times 65,536 requests are stored twice, with 60 bytes more each.
A retry that has no note in the log reads those files through, and a step waits meanwhile.

**Attempts to break it.** An independent check destroyed seven records at a time, with kills during the repairs, results of 40 KB and a second lap of the ring, and every retry that was remembered had its results. With or without this fix, damage that is older than the ring made it forget thousands of its oldest request ids, whose retries wrote again.

# old-cut-evicts-request-ids: damage in an old part of the log made a replica forget thousands of its latest request ids

**Status:** fixed.

**Found by.** An independent check that tried to break the fix for destroyed-record-loses-results, on real processes.

**How it showed.** After 70,000 inserts with request ids, one bit was flipped in the record of number 4,400, and the log was repaired from a hub. Retries of numbers 5,100 to 8,800, all among the last 65,536, each inserted a second row. The bug is older than that fix.

**Cause.** A start reads the memos at the log's end, and took each that the ring lacked for a new answer. After the cut those had left the ring long ago, and each pushed out one that was promised.

**Fix.** A memo that is no later in the log than every witness in the ring takes no slot from another answer. The same holds for the records that are about to be cut, if the ring is sound.

**Test.** `TestAnswersThatHaveLeftTheRingDoNotReturnAfterACut` in internal/store/replica. Without the fix it fails with "request 12 is forgotten". The case of the records about to be cut has no test of its own.

**Cost.** A start that finds such a memo looks up each of the ring's witnesses once.

**Attempts to break it.** An independent check reran the first case, and then damaged the old part of one log twice, with kills during each repair, after 69,000 writes and after 66,000 requests that wrote nothing. No retry wrote again. Damage to the ring itself was not tried.

# failed-answer-hides-retry: the request id of a write that had failed could outrank that of its retry, so that a later retry wrote twice

**Status:** fixed.

**How it showed.** An independent check found it while attacking the fix of [destroyed-write-forgets-request-id](destroyed-write-forgets-request-id.md), which caused it. Two writes with request ids failed in one save, and only the second was tried again. After more operations than a start reads back, and a restart, a further retry wrote again.

**Cause.** Answers now reach `requests` before the log is saved, and a save that fails gives their slots back. The retry took the first slot. The second still had the failed answer, whose serial was higher, and whose operation is in no log.

**Fix.** The next save of answers blanks the slots that a failed one has left beyond its own, in the same fsync.

**Test.** `TestTheAnswerOfAFailedWriteDoesNotHideThatOfItsRetry` in internal/store/replica/replica_test.go. It fails without the fix with "the retry wrote again".

**Cost.** None known.

**Attempts to break it.** An independent check ran 150 random histories of 14 steps: batches of up to three of five request ids, failed writes of the log, failed fsyncs of `requests`, restarts, and more operations than a start reads back.
No request that had been answered wrote again. A ring that is full, and power cuts, were not run.

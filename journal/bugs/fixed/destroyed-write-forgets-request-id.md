# destroyed-write-forgets-request-id: after a power cut and damage to a write's own record, its retry wrote again

**Status:** fixed.

**How it showed.** `TestNoAnsweredWriteIsLostWhicheverCallOfTheDiskFails` found it in about a third of its first 60 seeds. A write with a request id was answered, and reached a peer. The power failed, and a sector of that write turned to zeros. The repair brought the write back, and its retry made a second one.

**Cause.** The only durable copy of the request id was a note on the write's own record. The file `requests` was written at once, and fsynced only much later. A peer's copy has no note.

**Fix.** `requests` is fsynced before the log, and the write fails if that does. At first it was fsynced after the log, and was allowed to fail. The same search then found the bug again in 3 of about 500 seeds. The retry of a write whose record was destroyed has its operation and its count of rows, and still no `results`, whose only copy was in that record.

**Test.** `TestARequestIDOutlastsAPowerCutAndTheLossOfItsWrite` in internal/node/repair_test.go. It fails without the fix with "the retry wrote again".

**Cost.** One more fsync for each save that has a write with a request id, which makes three.

**Attempts to break it.** An independent check ran a save of two writes that fails, with a retry of one and a restart. The fix had made that retry write twice: [failed-answer-hides-retry](failed-answer-hides-retry.md). A crash between the two fsyncs was only read, and leaves an answer that does not count.

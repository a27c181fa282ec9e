# damaged-ring-forgets-answers: after a bad bit or sector in the file of request ids, a retry would write a second time

**Status:** fixed.

**How it showed.** A request that lay more than 8,192 operations back was taken for new. The test shortens that distance.

**Cause.** A damaged slot counted as empty, though the log still had the answer as a note on its operation.

**Fix.** A start that finds such slots reads back through the device's own row changes, and fills the slots with the latest answers that the file lacks.

**Test.** `TestARetryDoesNotWriteTwiceAfterDamageToTheRequestIDs` in internal/node/sectors_test.go. It fails without the fix with "request 1 is forgotten".

**Cost.** That start may read the log's whole index. An answer that has no note in the log is still lost with its slot: that of a grant or another action, of a write that changed nothing, or of one that came back through a repair.

**Attempts to break it.** An independent check damaged the latest slots of a ring that had gone round, and found [refilled-answers-leave-first](refilled-answers-leave-first.md). The limit above breaks a promise, and is now [damaged-slot-forgets-answer](damaged-slot-forgets-answer.md).

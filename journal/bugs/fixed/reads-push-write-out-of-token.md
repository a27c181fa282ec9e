# reads-push-write-out-of-token: reads at many replicas pushed a write out of the token

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** A client wrote once and read at 23 replicas. The next replica answered without the write.

**Cause.** The oldest receipt gave way, whatever its kind, and each replica had its own slot for each group.

**Fix.** Receipts of logs give way first, and those of writes leave room for one. A write replaces another replica's write from which it descends. A write that pushes out another says so.

**Test.** `TestNoReadPushesOutAWrite` in internal/coverage/receipt, and `TestNoStoryAnswersAClientWithoutItsWrites` in internal/api.

**Cost.** A search of the log's ancestry, when a client moves to another replica.

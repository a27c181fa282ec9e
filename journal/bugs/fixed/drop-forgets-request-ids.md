# drop-forgets-request-ids: after a drop, the retry of a request wrote afresh

**Status:** fixed.

**How it showed.** A request in one group wrote nothing. Another group was dropped, and the retry then wrote.

**Cause.** An answer counts only while its witness is in the log. For a request that wrote nothing that is the last operation before it, in whatever group.

**Fix.** Before a drop, the answers whose witnesses are in the group are durably marked as counting all the same. That includes those of writes in the group.

**Test.** `TestADropForgetsNoRequestID` in drop_test.go. It fails without the fix with "the retry of a request that wrote nothing ran afresh". The first reproduction now passes.

**Cost.** The file `requests` has one more flag.

**Attempts to break it.** An independent check retried a write in the dropped group, one in another group, a named grant and a request that wrote nothing, after the drop, and again after a restart that fetched the group back. None wrote twice. But the write in the dropped group had lost its results: [dropped-retry-lacks-results](dropped-retry-lacks-results.md). A crash during the drop was not tried.

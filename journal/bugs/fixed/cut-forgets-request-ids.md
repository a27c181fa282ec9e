# cut-forgets-request-ids: after a power cut and a repair, a retry wrote a second time

**Status:** fixed.

**How it showed.** It was found by reading the repair. The power failed after a write, and the next start found damage before that write in the log. The write came back, and its retry wrote again.

**Cause.** The latest request ids are durable only as memos in the log's records. The cut removed those, and an operation comes back without its memo.

**Fix.** Before a cut, the memos of the records that it will remove are fsynced into the file of request ids.

**Test.** `TestARequestIDOutlastsAPowerCutAndARepair` in internal/node/repair_test.go. It fails without the fix with "the retry wrote again".

**Cost.** None known.

**Attempts to break it.** An independent check retried a write after one cut and after a second. It never wrote again, but [lacked its results](repaired-retry-lacks-results.md), which is fixed.

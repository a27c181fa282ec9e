# failed-read-crashes-change-stream: one failed read of the log crashed a replica that had a change stream open

**Status:** fixed

**Found by** `TestNoFailedOrInterruptedReadCausesAPanicOrAWrongAnswer` in a full run of CI. That test fails a sample of each call's reads, and the sample differs from run to run.

**Cause.** The stream asked whether a write was stranded, and so for the catalog of a delete. The entry that could not be read had no kind, so the answer was nil, and the scan went on with that.

**Fix.** The scan stops at that failure (`internal/store/tables/knowledge.go`). Two places in the ledger took a catalog from an entry's mark, and got nil in the same way. They now share `catalogAt`, which never gives nil for such an entry.

**A wrong guess** was that one of those two had caused the crash.

**Test.** With `LONG_TESTS`, that test now fails every read of the change stream in turn.

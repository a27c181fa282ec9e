# late-mark-stalls: writes wait for a policy change that comes into force with a late mark

**Status:** open.

**How it showed.** The operation that fits the last mark of a policy change is not counted as one that revises verdicts. So what it cancels is not worked out on a copy. The wait was not timed.

**Cause.** Only barriers and fifth branches are foreseen. By reading, the same holds for the mark of a revocation.

**Fix.** None was built. The ledger would have to foresee a mark's coming, also on the path that checks row changes ahead of the log.

**Test.** `TestBugTheLastMarkOfAPolicyChangeIsKnownToReviseVerdicts` in internal/core/ledger/bug_late_mark_stalls_test.go, which is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.

# broken-trace-cancels-work: `keep_through` cancels earlier work in a group where the trace that leads to it is broken

**Status:** open.

**How it showed.** A steward wrote in the north, in the south, and in the root. A revoker that lacked the second write kept through the third, which cancelled the first. The same happens if the device had dropped the group of its last write. The answer warns in both cases, and withdrawing the revocation brings the work back.

**Cause.** An operation has the trace of its author's last one only: see [keep-through-by-arrival](keep-through-by-arrival.md). A device that has just started also cannot tell its own work from before a restore from a thief's that follows its last write, so it traces either.

**Fix.** None was built. A revoker cannot tell the earlier work beyond a gap from a thief's that is back-dated. A trace for each partition would close the first case, but a key that writes in 600 groups in turn would have 600 in each operation, and show their number to every reader. The second case needs a record of the last write that outlasts a drop. Meanwhile, name the last honest operation in each group, as the warning says.

**Test.** `TestBugKeepingThroughAnOperationKeepsEarlierWorkBeyondABrokenTrace` in internal/core/ledger/bug_broken_trace_cancels_work_test.go is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.

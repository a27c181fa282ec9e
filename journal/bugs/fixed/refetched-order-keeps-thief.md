# refetched-order-keeps-thief: a revocation by time kept a thief's write, once its group had been dropped and fetched again

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A founder received two honest writes. A copy of the key then forked, and a hub got the fork before the second honest write. The founder dropped the group, and fetched it again from the hub. `since`, with a time before the thief wrote, kept the thief's write, with no warning.

**Cause.** The fix of [drop-forgets-receipt-times](drop-forgets-receipt-times.md) gave operations their first times back. The cut still found one position by those, and kept every branch up to it, which holds only while times rise with positions.

**Fix.** The cut goes back on each branch by itself, to the last operation that was first received by that time. That covers a repair of the log too.

**Test.** `TestARevocationByTimeGoesByFirstReceiptOnEachBranch` in internal/core/ledger/revoke_test.go fails without the fix, since nothing is cancelled.

**Cost.** None. If more than four branches were received by that time, the four that are kept are still chosen by their place in the log, with a warning.

**Attempts to break it.** An independent check had four forks come back before the owner's writes, after one drop, two drops, a repair of the log and kills, and revoked through the API, the command, `replace` and a proposal. Each cut kept just the honest writes.

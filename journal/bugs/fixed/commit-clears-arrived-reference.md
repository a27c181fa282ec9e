# commit-clears-arrived-reference: a COMMIT that deleted a parent cleared a reference which had arrived meanwhile

**Status:** fixed.

**Found by.** An independent check of interactive transactions, on real processes.

**How it showed.** An open transaction deleted the empty shelters. Another device's move of a guest to one of them arrived. The `COMMIT` succeeded, and the guest was in no shelter (P209).

**Cause.** The search for arrivals below a removed row skipped every `SET NULL` key.

**Fix.** It now looks at those children, and fails the `COMMIT` if a write of that reference has arrived. A write to a child's other columns does not clash.

**Test.** `TestARemovalIsOvertakenByAWriteBelowItsRow`.

**Cost.** One read for each such child, if anything has arrived during the transaction.

**An independent try at breaking it.** Five kinds of removal against six kinds of arrival, with three actions; writes that arrived failed the COMMIT, but a child that a revocation brought back did not (commit-removes-revived-child).

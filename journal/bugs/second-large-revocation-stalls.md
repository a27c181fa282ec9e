# second-large-revocation-stalls: revoking, withdrawing and revoking again stops all writes for minutes

**Status:** open.

**Found by.** An independent check of large revocations.

**How it showed.** In a history of 500,000 operations, a revocation cancelled 93,633 in 5 s, and was withdrawn. The same revocation again held a write to another group for 134 s. That breaks P13. Release b0b9117f stalls too.

**Cause.** One stack showed `hasEarlyChild`, in internal/core/ledger/history.go, under the save lock and outside any budget. By reading, the first drop puts the dropped operations' parents in `exposed`, and the withdrawal leaves them there. The second drop then probes for each old parent of each removed operation, and each probe scans up to 16,384 records. Peers run the same code, which was not tried.

**Fix.** None has been tried. A drop could remember each parent's answer, skip a parent that is itself unwanted, and give its probes a budget, after which a parent is simply doubtful.

**Test.** `TestBugASecondRevocationCostsNoMoreThanTheFirst` in internal/core/ledger is expected to fail. It compares the bytes that the two revocations allocate.

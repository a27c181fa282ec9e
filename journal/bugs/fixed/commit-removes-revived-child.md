# commit-removes-revived-child: a COMMIT that deleted a parent removed a child which a revocation had just brought back

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [commit-clears-arrived-reference](commit-clears-arrived-reference.md), on real processes. The bug is older than that fix.

**How it showed.** An open transaction deleted the empty shelters. A revocation then brought a guest of one back. The `COMMIT` succeeded, and the guest was gone or in no shelter, with no conflict (P209, P84).

**Cause.** The check looked only for writes to the child. A row can come back by way of another parent, with no write of its own.

**Fix.** Each row below a removed one must also have shown when the transaction began.

**Test.** `TestARemovalIsOvertakenByAChildThatHasComeBack`.

**Cost.** If anything has arrived, one query for each such row that the transaction did not itself remove. That was not timed.

**An independent try at breaking it.** The same 90 cases; all held.

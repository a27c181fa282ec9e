# deep-tree-row-inherits: a row that is entered again under a very deep tree inherits its old counts

**Status:** fixed.

**Found by.** The work on [deep-cascade-is-final](deep-cascade-is-final.md), of which it was the cost.

**How it showed.** The root of a chain of 10,003 rows is deleted. The last row, which had 400 hours, is entered again with 5, and shows 405.

**Cause.** The writer of a cause searched the hidden ancestors by recursion, and kept each one's whole history in memory. So it looked at no more than 10,000 above one another, and did not find the delete.

**Fix.** The search has no bound and no recursion. It keeps only a key and a condition for each ancestor, conditions share their alternatives, and at most 10,000 rows stay loaded.
A condition still has a bound on its terms, so a chain in which over 256 operations have moved rows is a case of [many-keys-row-inherits](many-keys-row-inherits.md).

**Test.** `TestNoDepthOfATreeMakesARetypedRowInherit`, which is the reproduction, and `TestARowUnderAVeryLongCycleInheritsNothing`, in retyping_test.go. Each has a count of 405 without the fix.

**Cost.** Each transaction that enters such a row reads all its hidden ancestors twice, while the device's other writes wait. Under a chain of 200,000 rows that took 16 s and 130 MB on a busy machine, where hiding them had taken 7 s.
Only its allowance bounds how long a chain a liar builds. The old bound was on the height alone, so a liar could already do the same with a wide graph.

**Attempts to break it.** An independent check entered rows again under a chain, a ladder and a ring of 25,000 rows on real processes, then revoked the deleter, killed the replica, withdrew the revocation and joined a fresh one. Every count was right, and the insert took about a second.
Another found that its handling of cycles was wrong, and it has been replaced: [reordered-tree-revives-deleted-rows](reordered-tree-revives-deleted-rows.md).

# deep-tree-row-inherits: a row that is entered again under a very deep tree inherits its old counts

**Status:** open. It is the cost of fixing [deep-cascade-is-final](deep-cascade-is-final.md).

**How it showed.** The root of a chain of 10,003 rows is deleted. The last row, which had 400 hours, is entered again with 5, and shows 405. A delete or a recount mends it.

**Cause.** The writer of a cause looks at no more than 10,000 hidden ancestors, so it does not find the delete.

**What was tried.** Taking the row to be gone for certain at that bound, which lost data after a revocation. A search with no bound was not built: it holds every ancestor in memory
while other writes wait, and a liar chooses how many there are. One that keeps only a condition for each stretch of a chain might do.

**Test.** `TestBugARowUnderAVeryDeepTreeInherits` in bug_deep_tree_row_inherits_test.go, which is expected to fail.

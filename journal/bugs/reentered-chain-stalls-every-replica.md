# reentered-chain-stalls-every-replica: deleting linked rows whose keys were used before stalls every replica's writes

**Status:** open.

**Found by.** An independent check of the stated limits, on real processes.

**How it showed.** Five lists of 1,000 rows in a table that points at itself were entered, deleted by their heads, and entered again under the same keys. The third delete took the other replica 14 to 18 s of processor time, where the first took 0.1 s, and its writes waited (P119, P109).

**Cause.** A cascade settles one level of a list at a time. Each level needs the inserts of its rows' earlier lives, and `settleTable` decoded those operations afresh, whole, for each level.

**Fix.** None has been built. Left to try: keep the decoded operations for the whole step.

**Test.** `TestBugDeletingAReenteredChainCostsTheSquareOfItsLength` in internal/store/tables/reentered_test.go is expected to fail.

# reentered-chain-stalls-every-replica: deleting linked rows whose keys were used before stalls every replica's writes

**Status:** fixed.

**Found by.** An independent check of the stated limits, on real processes.

**How it showed.** Five lists of 1,000 rows in a table that points at itself were entered, deleted by their heads, and entered again under the same keys. The third delete took the other replica 14 to 18 s of processor time, where the first took 0.1 s, and its writes waited (P119, P109).

**Cause.** A cascade settles one level of a list at a time. Each level needs the inserts of its rows' earlier lives, and `settleTable` decoded those operations afresh, whole, for each level.

**Fix.** While the fold settles tables that point at each other, it keeps the operations that it has decoded, up to 64 MiB (internal/store/tables/keptops.go). The list of conflicts already did so, and now shares the code.

**Test.** `TestDeletingAReenteredChainCostsInProportionToItsLength` in internal/store/tables. The third delete of 2,000 rows allocated 4.6 GB, and now allocates 56 MB.

**Cost.** Up to 64 MiB during such a step, whose earlier operations are now read on one core. A row still costs more with each life that its key has had, which is [crowded-row-slows-writes](../crowded-row-slows-writes.md).
By reading, that includes the old cost once a list's earlier operations exceed 64 MiB, after some dozens of rounds.

**An independent try at breaking it.** Trees of 4,000 rows with a UNIQUE, entered five times in changing shapes by two devices in turn; the rows were right, and the time for a delete to reach both grew from 0.5 to 3.3 s.

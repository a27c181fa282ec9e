# dropped-key-stalls-every-replica: dropping a foreign key whose cascades have removed many rows holds up other writes

**Status:** open.

**Found by** an independent check of migrations of large tables, on real processes.

**How it showed.** Cascades had removed half of 200,000 rows. After `DROP FOREIGN KEY`, a write to another table waited 11 to 14 s on the founder, and 8 s on a peer. With 500,000 rows the founder had not answered after 135 s.

**Cause.** A sole founder first signs a delete for each row that the key hides. It plans and signs those under the write lock, and every replica folds them in line.

**What was tried.** The deletes now go in the order of their rows' inserts, so a large operation is decoded once, and not for nearly every row. A stand-in no longer judges whether the deletes in a closed table are in vain, since the rebuild does that.
These are the slowest writes to another table, in one run each on four crowded cores:

| rows | founder | peer |
| --- | --- | --- |
| 200,000 | 6.5 s | 2.1 s |
| 500,000 | 24 s | 2.6 s |

To skip that judgement whenever nothing is cancelled would change what a stored purge means, since a founder can sign one that is in vain from the start.
To save the purge in batches ahead of the change would leave its deletes behind if the change were then refused.

**What is left.** Plan the purge on a fork with no lock, and under the lock only for the rows that have changed since. Then fold it in a speculation.

**Test.** `TestBugDroppingAKeyHoldsTheLockForEachRowThatItRemoved`. `TestAPurgeTakesRowsInTheOrderOfTheirInserts` holds the part that is mended.

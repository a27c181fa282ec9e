# root-delete-splits-merged-row: deleting a parent at which no row pointed took 100 off a count

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** Two phones had entered one item under two shelters. Deleting the empty one left 3 of 103.

**Cause.** A tie was skipped in silence if its row was in another partition, or the policies forbade it.

**Fix.** Ties are operations of their own, in their rows' partitions. A delete that needs a forbidden tie is refused, and names the row.

**Test.** `TestAWriterWhoMayNotTieTheLivesMayNotDeleteTheParent`. `TestOnlyAPersonsWriteBeatsAnother` searches for the whole kind.

**Cost.** A replica that has the root's delete before the group's tie shows the split meanwhile. See [adjustments](../../adjustments.md).

**An independent try at breaking it.** 88 random stories on three real replicas, with and without groups, 1,843 requests compared with SQLite; none differed. But a tie keeps a thief's value after the revocation (tie-launders-thiefs-value).

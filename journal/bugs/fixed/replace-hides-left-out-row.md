# replace-hides-left-out-row: after `REPLACE` removes one left-out row, a search in that transaction misses the others

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [fulltext-row-stops-every-replica](fulltext-row-stops-every-replica.md), which caused it.

**How it showed.** The search answered, where it should have been refused.

**Cause.** Only the first entry of the index's list was looked up, and its row was gone.

**Fix.** Every entry is looked up.

**Cost.** None.

**Test.** `TestManyIndexesCannotCopyARowUntilMemoryRunsOut` in internal/testing/acceptance/schemas.

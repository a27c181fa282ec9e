# fulltext-copies-stop-every-replica: one long row under many full-text indexes stops a replica for good

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [fulltext-row-stops-every-replica](fulltext-row-stops-every-replica.md).

**How it showed.** A row that repeated one word, under 64 indexes, or under 10 indexes of generated columns, ran the fold out of memory.

**Cause.** Each index's trigger keeps its copies of the row until the statement ends. The budget counted only terms.

**Fix.** A table's indexes share 16 MiB of a row's text. A longer row is left out, as one with too many words is.

**Cost.** With 64 indexes on one table, each takes 256 KiB of a row.

**Test.** `TestManyIndexesCannotCopyARowUntilMemoryRunsOut` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** Offline rows of up to 240 kB of one word, while 64 indexes were made; both replicas agreed, in under 140 MB.

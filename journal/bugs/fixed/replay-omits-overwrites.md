# replay-omits-overwrites: a resumed change stream did not tell of an overwrite in a table or a column that had been dropped since

**Status:** fixed.

**Found by** a reading of the known limits against the promises.

**How it showed.** A writer's note lost to another's, and the column was dropped. An open stream had told the writer. One that was resumed from before the loss did not.

**Cause.** A replay [asks the fold](../../asking-the-fold.md) which writes were overwritten, and that looked only at the present tables' columns.

**Fix.** The merge state keeps the writes to dropped tables and columns, so the question now goes by the table as the write's own catalog has it.

**Test.** `TestADropChangesNoReplayOfOverwrites` and `TestAReplayTellsOfAnOverwriteInADroppedTable` in internal/testing/acceptance/rows. The second used to demand the omission.

**Cost.** None for a write.

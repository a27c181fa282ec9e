# replay-omits-overwrites: a resumed change stream does not tell of an overwrite in a table or a column that has been dropped since

**Status:** open.

**Found by** a reading of the known limits against the promises.

**How it showed.** A writer's note loses to another's, and the column is dropped. An open stream has told the writer. One that is resumed from before the loss does not.

**Cause.** A replay [asks the present tables](../asking-the-fold.md) which writes were overwritten, and those no longer have the column. No row shows either value.

**What is left to try.** The merge state still has the dropped column's writes, so the replay could ask under the write's own catalog.

**Test.** `TestBugAReplayTellsOfAnOverwriteInADroppedColumn`.

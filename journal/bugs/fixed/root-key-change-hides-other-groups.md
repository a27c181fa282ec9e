# root-key-change-hides-other-groups: a change of a root row's key removes its children in the groups that the writer does not follow

**Status:** fixed.

**Found by.** An independent check of the core's promises, on real processes.

**How it showed.** A member of the north corrects a shelter's key. The south's settled task at that shelter is gone on every replica, though its foreign key says `ON UPDATE CASCADE`, or `RESTRICT`.
A member of the south would have been refused. Likewise a northern delete in the root cascaded past a southern `ON DELETE RESTRICT` one level down.

**Cause.** A writer runs foreign keys only on the rows that it holds. A change of key is saved as a delete and an insert, and the fold cascades that delete in every group.

**Fix.** A device that lacks some group is refused where the fold would not do what SQLite does. That is a change of a root row's key, if a partitioned table points at its table,
and a delete or `REPLACE` in the root whose cascade could meet a key in a group that neither cascades nor sets NULL. A device that follows every group judges by the rows, as before.

**Test.** `TestAWriteToTheRootIsRefusedIfItMayHarmAnotherGroup` in unseen_groups_test.go.

**Cost.** Those writes need a hub, even where no other group has such a row. On the flood schema with groups, only a hub can change a shelter's key.

**Attempts to break it.** An independent check changed the key by an upsert and there and back, and deleted the row by a cascade in the root and by a `REPLACE` over a `UNIQUE` value. All were refused, and harmless writes to the root were not.

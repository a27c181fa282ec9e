# revoked-tail-excuses-kept-writes: a revocation of an author's last dropped write excused the earlier ones that it kept

**Status:** fixed.

**Found by.** An independent check of earlier fixes, on real processes.

**How it showed.** A founder dropped the south. A hub revoked a southerner, and kept three of its four writes. The founder followed the south again, and met only a member who had none of the four. The south counted as synced, and a stricter policy cancelled the three with no warning.

**Cause.** The fix of [cancelled-head-blocks-revocation](cancelled-head-blocks-revocation.md) excused an author's last operation if that was cancelled, and nothing else stood for the earlier ones.

**Fix.** A drop records each head's author, and one head for each set of grants that the author has used. A head is excused only if a grant would not leave live even the first seq that the log lacks of that chain, or if the operation that made the grant is cancelled (`HasCancelled` in internal/core/ledger/follow.go).

**Test.** `TestARevokedHeadDoesNotExcuseTheWritesThatAreKept` in drop_test.go fails without the fix, since the south counts as synced. An author with two grants, and a forked one, have no test.

**Cost.** Folder: `dropped_heads` in `peers.json` has an `author`, and more entries. A drop reads the index entry of each of the group's operations. Availability: if the author had forked, and a cut keeps only some of its work, the group waits as in [barred-head-keeps-group-unsynced](barred-head-keeps-group-unsynced.md).

**Attempts to break it.** An independent check reran the first case, and the group stayed unsynced. After a cut in the middle it was synced again from a hub, also when the author had used two grants or had forked, and so it was after a maker's revocation.

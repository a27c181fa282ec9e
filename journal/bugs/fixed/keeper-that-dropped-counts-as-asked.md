# keeper-that-dropped-counts-as-asked: a restored phone went by a peer that had dropped its group

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** The phone answered without a write that was in that peer's `dropped.*.ops`.

**Cause.** A keeper counted as asked once it had given all that it lists.

**Fix.** A keeper that says that it has dropped a followed group counts only once it has fetched the group again. The refusal says so. An ordinary member that has lost the write to damage raises a doubt, and no more.

**Test.** `TestACopyDoesNotGoByAPeerThatHasDroppedItsGroup` in internal/testing/acceptance/catchup.

**Cost.** Such a restore usually needed its owner's word, until [dropped-keeper-holds-copy](dropped-keeper-holds-copy.md) was fixed.

**An independent try at breaking it.** The dropper was killed and its dropped file removed, or was restored from an export, with a stale member linked; the restored phone refused reads in both.

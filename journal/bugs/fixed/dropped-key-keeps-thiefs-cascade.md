# dropped-key-keeps-thiefs-cascade: a foreign key that is dropped between a theft and its revocation keeps what the thief's cascade did

**Status:** fixed under rules 4, by [judging purges in hindsight](../../purges-in-hindsight.md). The rest of this page is the account from before that.

**Found by.** An independent check of rows under load, once. It then repeated under rules 2 and 3.

**How it showed.** A thief deleted a shelter, and the sole founder dropped the tasks' foreign key. The revocation brought the shelter back without its tasks, whose writes were listed as `stranded` (P84).
Under `SET NULL` the tasks kept their NULLs, and nothing was listed.

**Cause.** Before the drop, the founder [deletes the hidden rows and writes the NULLs](../../adjustments.md). Those writes do not depend on the thief's.

**Fix.** In part. A reference that was cleared in vain is listed as `stranded`, and one call writes it again.

**What failed.** Under rules 3, an update that has only [partings](../../ties-and-partings.md) was built in place of each delete: [the patch](../../experiments/partings-before-a-drop.patch). It passed the test that is expected to fail, and was left out for these:

| trial | with deletes | with partings |
| --- | --- | --- |
| A town is deleted. The shelters' foreign key is dropped, and then the tasks' | no task | the removed task is back, since no life is parted in a former view |
| 100 stories of `TestASavedWriteIsShownOrReplacedOrRemovedOrListed` | none fails | in one, a statement changes a row that it did not touch |
| 200,000 removed rows: the founder's drop | 15 s | 39 s |
| and a peer's import of it | 6.5 s | 40 s |

The times are of one run each, on a busy machine. Former views within former views might mend the first, and would only add to the last, which is beyond the 30 s for converging. Every replica judges each parted row again by the dropped constraint.

**A wrong guess: that nothing was left to try.** The founder cannot refuse, since a thief's delete looks like any member's until the revocation. A parting cannot make a column read NULL, and rules 2 have none.

**Test.** `TestRevokingAThiefUndoesACascadeWhoseKeyWasDropped`, `TestRevokingAThiefUndoesACascadeThroughTwoDroppedKeys` and `TestCrowdedHistoriesWithPurges`.

**Cost.** Every list of conflicts examines each row in which a founder has written such a NULL.

# restore-erases-waiting-values: a restore dropped the values of rows that had just been deleted, and the next export replaced their last backup

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** A thief deleted a row, its author was restored, and made a backup. After the revocation the row was back, and its photo was nowhere.

**Cause.** Import and the comparison of backups both took "no row names it" for "erased".

**Fix.** [The rule](../../custody-of-values.md): only the list of erased values means that. An import takes every other value, and a backup that has one is kept.

**Test.** `TestARestoreBringsBackTheValuesOfRowsThatWereJustDeleted`, `TestOnlyAnErasureIsListedInABackup` and internal/cli/testdata/values.txtar.

**Cost.** 48 bytes in the folder, and about 100 in each backup, for each erased value. After a lost disk, an old backup brings erased values back for one more wait.

**An independent try at breaking it.** Restored during the wait, then cancelled the delete; the value was there.

**The script that first showed it** now fails in its set-up, and no right product could pass it unchanged. It expects the restored founder to answer while the thief, who was one of its peers, is away, and a restored folder must then wait, since it may lack later writes. With `--accept-old-disk` added at that step, the script and its control both get the photo.

# restore-resets-erase-after: a restore from an export puts the wait for erasure back to 14 days

**Status:** fixed.

**Found by** a review of what [the rule for a value's last copy](../../custody-of-values.md) leaves out.

**How it showed.** A hub with a wait of 9,000 hours was restored from its key and an export. Its folder then had a wait of 336 hours. So it would erase a deleted row's value while its owner still counted on a revocation to bring both back.

**Cause.** The settings are only in the folder's `values/erasure` and its copy. An export has none, so `Settings.or` in internal/values takes the defaults.

**Fix.** A backup has its writer's wait and quota, signed, ahead of the values. A device that imports its own backup takes each setting that its owner has not given the new folder.
Of several backups it takes the greatest, so their order does not matter. The quota had the same flaw. The cache is left out, since it depends on the new disk, and to fetch all loses nothing.

**Test.** `TestARestoreDoesNotShortenTheWaitForErasure` and `TestOnlyADevicesOwnSoundBackupSetsAWaitThatItsOwnerHasNotChosen`, in internal/testing/acceptance/values.

**Cost.** One more kind of line in format 9, of about 160 bytes. A backup by an earlier build has no settings, and nor has a restore from peers alone: those folders begin at the defaults.

**Rejected.** Having a restored folder erase nothing until it is given a wait. Most owners never set one, so personal data would stay for good.
Taking the backup's wait whenever it is longer would let an old backup undo an owner's later choice.

**What it caused.** [old-backup-shortens-erase-after](old-backup-shortens-erase-after.md).

**An independent try at breaking it** noted that a backup has no `--value-cache`. That breaks no promise: a restored folder fetches all, within its quotas, until it is given the flag, and a phone's library gives its cache at each start.

**An independent try at breaking it.** Both orders of an old and a new backup, and a backup of a restored folder; the long wait held in each.

# wipe-mark-deletes-restored-backup: the mark of a wipe that was cut off deleted a backup that was restored into its folder

**Status:** fixed, before any release had it.

**Found by** an independent check of the fix for [cut-wipe-cannot-be-finished](cut-wipe-cannot-be-finished.md).

**How it showed.** A wipe was killed just before it removed its mark. The owner restored the device into that folder, and the first command deleted the backup and its key.

**Cause.** The mark was the hash of the key, which every backup of the device shares.

**Fix.** The mark also has the number and the times of the key's file, which no copy has. A folder with no key is deleted only if it has no log, since a wipe deletes the log first. Any other mark is removed, and the folder stays.

**Test.** `TestTheMarkOfAWipeThatWasCutOffDeletesNoBackup` in internal/testing/acceptance/values.

**Cost.** If the folder is moved to another disk, or its key's mode changes, between the cut and the next start, the owner must wipe or delete it again.

# old-backup-revives-erased-value: an old backup brings an erased value back to a restored device

**Status:** open.

**Found by** a review of what [the rule for a value's last copy](../custody-of-values.md) leaves out.

**How it showed.** A hub erased a value, made a backup, lost its disk and was restored from that backup. An import of an older backup then put the value's text back in its folder.

**Cause.** An import skips only what is in the folder's own list of erased values. A backup has that list, but [an importer does not adopt it](../custody-of-values.md#what-an-import-takes), since anyone can write a file. So the value is stored, and begins a new wait.

**What was tried.** No fix has been built.

**Left to try.** Sign the list in a backup, and adopt it when the same key restores. That changes the format, and does not help a folder that is given only the old backup.

**Test.** `TestBugAnOldBackupBringsNoErasedValueBackToARestoredDevice` in internal/testing/acceptance/values is expected to fail.

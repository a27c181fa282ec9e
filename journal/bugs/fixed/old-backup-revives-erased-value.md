# old-backup-revives-erased-value: an old backup brings an erased value back to a restored device

**Status:** fixed.

**Found by** a review of what [the rule for a value's last copy](../../custody-of-values.md) leaves out.

**How it showed.** A hub erased a value, made a backup, lost its disk and was restored from that backup. An import of an older backup then put the value's text back in its folder.

**Cause.** An import skips only what is in the folder's own list of erased values. A backup has that list, but [an importer does not adopt it](../../custody-of-values.md#what-an-import-takes), since anyone can write a file. So the value is stored, and begins a new wait.

**Fix.** A backup's list of erased values is signed, and a device that imports its own backup lists those values again, unless a row names them.
If the backup has every operation that the folder holds, copies that an older file has brought back go at once. If it also has more, each value in it comes off the list, since the device held that value later.

**Test.** `TestAnOldBackupBringsNoErasedValueBackToARestoredDevice` and `TestARestoreEndsAsTheLatestBackupHasItInEitherOrder`, in internal/testing/acceptance/values.

**Cost.** The signature is that of [the settings](restore-resets-erase-after.md). A folder that is given only the old backup cannot know of the erasure. It begins a new wait when it hears of the deletion.

**What failed, and wrong guesses.** The first design only adopted the list. That left the value if the older backup came first. It also lost a value whose row had come back, and gone again, between two backups.

**An independent try at breaking it.** Both orders of import, and a backup of a restored folder, kept erased values out; with the key put in after the import they come back: see late-key-revives-erased-value.

# old-backup-shortens-erase-after: a restore from an old backup brings back a short wait for erasure that its owner has since raised

**Status:** fixed.

**Found by** a review of the fix of [restore-resets-erase-after](restore-resets-erase-after.md), which caused it. It was reproduced through the Go library, and not on separate processes.

**How it showed.** A hub was backed up with a wait of 1 s, which was then raised to 9,000 hours. It lost its disk, and was restored from its key and that backup. Its wait was 1 s again.
A thief deleted a row, and the hub erased the row's photo at once, so revoking the thief did not bring the photo back (P179). If the backup has the default wait, the photo stays.

**Cause.** `Keeper.Restore` took the greatest wait of the backups that it was given, even if that was below the default. The later choice was only on the lost disk. Before that fix, the folder began at 14 days.

**Fix.** A backup can only lengthen the wait beyond the default. An old copy of the whole folder had the same flaw, so its wait now counts as a backup's. The import and each start say so, until the owner gives `--erase-after`.

**Test.** `TestAnOldBackupBringsBackNoShortWaitForErasure` and `TestAnOldCopyOfAFolderKeepsOnlyALongWaitForErasure`, in internal/testing/acceptance/values, and the search `TestNoStoryOfLeaversAndOldBackupsLosesALastCopy`.

**Cost.** An owner who wants a short wait must give it again after a restore, or after moving the folder.

**What it does not cover.** A raise beyond 14 days that is in no backup was only on the lost disk, so the new folder waits 14 days, as any new folder does.

**Rejected.** Having a restored folder erase nothing until it is given a wait: most owners never set one, so personal data would stay for good.
Having peers hold each device's settings needs a new message and store, and the peer that answers may have old settings too.

**An independent try at breaking it.** An old copy of a folder that was first opened by serve, status, sql, export, verify, sync or --accept-old-disk, and one from before the erasable column; all eight kept the photo, which the build before the fix erased.

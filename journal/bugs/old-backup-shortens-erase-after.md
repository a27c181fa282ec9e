# old-backup-shortens-erase-after: a restore from an old backup brings back a short wait for erasure that its owner has since raised

**Status:** open.

**Found by** a review of the fix of [restore-resets-erase-after](restore-resets-erase-after.md), which caused it. It was reproduced through the Go library, and not on separate processes.

**How it showed.** A hub was backed up with a wait of 1 s, which was then raised to 9,000 hours. It lost its disk, and was restored from its key and that backup. Its wait was 1 s again.
A thief deleted a row, and the hub erased the row's photo at once, so revoking the thief did not bring the photo back (P179). If the backup has the default wait, the photo stays.

**Cause.** `Keeper.Restore` takes the greatest wait of the backups that it is given, even if that is below the default. The later choice was only on the lost disk. Before that fix, the folder began at 14 days.

**Tried.** No fix yet. An owner avoids it by giving the new folder `--erase-after`, or by importing a later backup too.

**Left to try.** Taking a backup's wait only if it is longer than the default. An owner who still wants a short wait would have to give it again, and a raise beyond 14 days would still be forgotten.
To keep that too, peers could hold a device's latest signed settings, and a restored folder erase nothing until it has asked them.

**Test.** `TestBugAnOldBackupBringsBackAShortWaitForErasure`, in internal/testing/acceptance/values.
`TestOnlyADevicesOwnSoundBackupSetsAWaitThatItsOwnerHasNotChosen` expects a restore to bring back a wait of one hour, so the first fix would have to replace it.

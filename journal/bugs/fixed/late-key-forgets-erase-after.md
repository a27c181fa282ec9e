# late-key-forgets-erase-after: a backup's wait for erasure was dropped if the key was put in after the import

**Status:** fixed.

**Found by** an independent try at breaking [restore-resets-erase-after](restore-resets-erase-after.md).

**How it showed.** The restored folder had the default wait.

**Cause.** An import took the settings only from a backup of the folder's present key.

**Fix.** A folder remembers the settings of another key's backup that has all its operations, and takes them if it starts with that key.

**Test.** `TestABackupsWaitHoldsIfItsKeyIsPutInAfterTheImport`.

**Cost.** None. Such a folder gets the list of erased values only if it imports the backup again.

**An independent try at breaking it.** Two backups imported, the newer first, then the key put in and the folder copied; the wait of 9,000 hours held.

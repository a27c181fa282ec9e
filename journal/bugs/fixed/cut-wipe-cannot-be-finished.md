# cut-wipe-cannot-be-finished: a wipe that was killed while it deleted left the key, and no later wipe would finish

**Status:** fixed.

**Found by** an independent check of `wipe`.

**How it showed.** The folder had `key` and `tables.db` and no log, so it could not be opened.

**Cause.** Nothing recorded that the wipe had been allowed.

**Fix.** The file `wiping` is written first and removed last. `wipe`, and whatever opens the folder, finishes the deletion. The mark has the hash [and the identity](wipe-mark-deletes-restored-backup.md) of the key's file, so that it condemns no other replica that is put there later.

**Test.** `TestAStartFinishesAWipeThatWasCutOff` in internal/testing/acceptance/values.

**Cost.** One more fsync.

# lock-file-removed: deleting the lock file let in a second writer, and an answered write was lost

**Status:** fixed.

**How it showed.** With `lock` removed from a running replica's folder, a command opened the folder too. Each wrote over the other's frames.

**Cause.** The lock was on a file that is made again if it is missing.

**Fix.** `disk.Lock` locks the folder itself as well as the file. Windows does not let an open file be removed, so there the file is enough.

**Test.** `TestAFolderStaysLockedWithoutItsLockFile` in folder_test.go. It fails without the fix because the second `Open` succeeds. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check put a new file in the place of `lock`, and then opened the folder twice each by its path, by a symbolic link and by `dir/.`, and ran `Init` on it. All were refused, and the folder opened once its holder had closed it. The test fails with the fix undone. Windows and network file systems were not tried.

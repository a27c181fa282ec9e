# roots-command-hides-restore: after root had run a command in a service's folder, a restored copy passed for a restart

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** The copy answered without its own write, and forked its key.

**Cause.** The command left the file `origin` readable only by root, and a mark that could not be read counted as none.

**Fix.** Such a mark counts as a copy's. Root now gives the mark to the folder's owner, so root's command alone stops nothing.

**Test.** `TestAFolderWhoseMarkCannotBeReadIsACopy` in internal/store/local fails without the fix.

**Cost.** None.

Root's commands also left [other files](roots-files-lock-out-service.md) that the service could not read.

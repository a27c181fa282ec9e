# restore-after-drop-loses-own-photos: a restore skipped the own photos of a dropped group

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** The import said "skipped 1", and the next export replaced the only file that had the photo.

**Cause.** Import took only the values that a row named, and the log no longer had the write.

**Fix.** [The rule](../../custody-of-values.md): import takes the value. It finds the group by the handle's tag, and takes the file's writer for the author.

**Test.** `TestARestoreAfterADropBringsBackTheDevicesOwnValues`.

**Cost.** See [restore-adopts-others-values](restore-adopts-others-values.md), which the first fix caused.

**What failed, and wrong guesses.** Refusing the drop was considered. A drop deletes no value, so that would protect nothing.

**An independent try at breaking it.** drop, export, restore and follow again with no peer of the group; the photos stayed. Others' photos are now never erased there (restore-adopts-others-values).

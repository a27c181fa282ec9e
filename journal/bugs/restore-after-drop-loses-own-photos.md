# restore-after-drop-loses-own-photos: a restore skipped the own photos of a dropped group

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** The import said "skipped 1", and the next export replaced the only file that had the photo.

**Cause.** Import took only the values that a row named, and the log no longer had the write.

**Fix.** [The rule](../custody-of-values.md): import takes the value. It finds the group by the handle's tag, and takes the file's writer for the author.

**Test.** `TestARestoreAfterADropBringsBackTheDevicesOwnValues`.

**Cost.** Another author's value in a dropped group comes back as the device's own, and so is kept until the group is followed again.

**What failed, and wrong guesses.** Refusing the drop was considered. A drop deletes no value, so that would protect nothing.

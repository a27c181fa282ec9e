# restore-adopts-others-values: a device that was restored after a drop took others' values for its own, and never erased them

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** A deleted photo was still there after ten waits.

**Cause.** The fix of restore-after-drop-loses-own-photos took the file's writer for the author of each value whose write is not in the log.

**Fix.** The file names each value's author. A device believes that of its own files.

**Test.** `TestARestoreAfterADropDoesNotMakeOthersValuesTheDevicesOwn`.

**Cost.** 65 bytes for each value in a file. A backup by d1b82ab3 names no authors, so its values of dropped groups are still all kept.

**An independent try at breaking it.** Two rounds of export and restore after a drop; the device let go of others' values, and kept its own.

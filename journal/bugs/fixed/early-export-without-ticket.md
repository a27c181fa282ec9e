# early-export-without-ticket: a device that was enrolled with `grant`, and is restored from an export older than its first write, answers when cut off

**Status:** fixed.

**Found by.** The author of the fix of [early-export-restore-answers](early-export-restore-answers.md), of which this is what remains.

**How it showed.** In a test, such a device imported its backup, and started while its peer was away. After 5 s it answered without its own later write.

**Cause.** The key and the file were just what they would be at a first join by file, after which a device must work with no peer.

**Fix.** A backup's end mark has the key of the device that made it. An empty folder that imports its own device's backup counts as restored. A first join by file uses another device's export, and is as it was.

**Test.** `TestADeviceWithNoTicketWaitsAfterAnExportOlderThanItsFirstWrite` in filling_by_file_test.go fails without the fix with "it answers with".

**Cost.** Format: one more kind of note. Availability: a device that has never written, and is restored from its own export, waits for a peer or `--accept-old-disk`.
A device with no ticket that is restored from another device's export, which has none of its writes, could not be told from a new one by this fix.

**Attempts to break it.** An independent check restored devices on real processes from a key, a copy and their own exports, with and without groups, and all caught up. From its own early export a device waited for its absent peer. The gap under Cost is real: [others-export-restore-answers](others-export-restore-answers.md).

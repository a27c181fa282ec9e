# imitation-passes-for-own-write: a crafted value in a torn write passed for a write that had begun on the device

**Status:** fixed.

**How it showed.** A member's BLOB imitated frames with a well signed operation of that member's, whose parent it withheld. After a torn save, the victim waited for that parent as for a lost write of its own. While it does so, it refuses a backup and fails `verify`.

**Cause.** Any well signed record that stands alone, under another key, was taken to have been submitted on this device.

**Fix.** It counts as that only if `ops.latest` or the old index bears it out. Otherwise it is salvaged like anybody's operation.

**Test.** `TestAValueInATornWriteDoesNotPassForTheDevicesOwn` in internal/node/repair_test.go. It fails without the fix with "the victim waits for the parents of 1 writes of its own".

**Cost.** If those two files have lost a submitted operation too, it is still salvaged, but no longer counted as unacknowledged.

**Attempts to break it.** An independent check only read it, and ran its test twice. Nothing was found.

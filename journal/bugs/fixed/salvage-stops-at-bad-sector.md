# salvage-stops-at-bad-sector: an unreadable sector in the salvage file hid every operation after it, and could keep the replica down

**Status:** fixed.

**How it showed.** A write that only that file held never came back. After further damage to the log, the start failed with "what follows could not be set aside".

**Cause.** The reader passed over bad checksums, and ended at a failed read.

**Fix.** A sector that fails eight times reads as zeros. A second cut renames such a file to `salvage.damaged.N`, since the sector may be read another day.

**Test.** `TestABadSectorInTheSalvageFileLosesOnlyItsOperation` in internal/node/sectors_test.go. Without the fix it fails with "never: the write reaches the peer" and "the replica does not start".

**Cost.** None known. A file that has been renamed so is not tried again unless somebody imports it.

**Attempts to break it.** An independent check spoilt the file's first sector, which has its header, in a repair and at a second cut. The write came back both times, and the sector was kept.

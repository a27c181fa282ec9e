# salvage-stops-at-damage: one bad bit in the salvage file hid every operation after it

**Status:** fixed.

**How it showed.** It was found by reading the repair. A write that only the salvage file held never came back, though its own bytes were sound.

**Cause.** The file was read like any export, which ends at the first bad checksum since an export can be made again.

**Fix.** The salvage file is read by a reader that looks for the next sound frame, and does not go by the header. The file is still kept, and the status still gives a reason, since what it has lost may have been the device's own.

**Test.** `TestABadBitInTheSalvageFileLosesOnlyItsOperation` in repair_test.go. Without the fix the write never reaches the peer.

**Cost.** None known.

**Attempts to break it.** An independent check made a sector of the file unreadable, in a repair and at a second cut. Both failed: [salvage-stops-at-bad-sector](salvage-stops-at-bad-sector.md).

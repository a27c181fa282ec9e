# loss-record-decays: a bad bit in `salvage.json` made a repair forget what it had lost, or wait for what never was

**Status:** fixed.

**How it showed.** In a run of `TestNoAnsweredWriteIsLostWhicheverCallOfTheDiskFails` a bit of that file was inverted during a repair. The replica never became whole, though its peer had everything. An independent check had suspected the opposite case, in which the file no longer parses, the lost writes are forgotten, and an export may replace the only backup of them.

**Cause.** The file was plain JSON, with no checksum and no second copy. A bad bit in an id mostly gives another id.

**Fix.** It has two copies, each with a checksum, in different sectors of 4 KiB, or one if the disk has no room for more. If both are lost, the loss is unknown, as before.

**Test.** `TestTheRecordOfALossOutlastsAnyBadBit` in internal/store/oplog/torn_test.go. It fails without the fix with "the loss with the bad bit".

**Cost.** The format of `salvage.json`. A cut on a full disk asks for 1 MiB more room.

**Attempts to break it.** An independent check made one sector of the file unreadable, and the whole record was lost: both copies lay in one block of 4 KiB, and the file was read in one piece. Each copy now has blocks of its own, and the file is read by sectors. `TestTheRecordOfALossOutlastsAnUnreadableSector` failed without that, with "the loss with the bad sector". Nobody else has attacked that addition.

# unnamed-own-write-lost: a destroyed write that no index named was forgotten, and the next export could replace its backup

**Status:** fixed.

**How it showed.** A device wrote, made a backup, and lost power. One bit of that write decayed. Once it had caught up with a peer it called itself whole, and gave an export without the write.

**Cause.** A repair knew what it had lost only from the index and the checkpoint. Those lag behind the log, and so do not name the newest writes, which are the unsent ones.

**Fix.** The file `ops.latest` names the last saved operation of each of the device's own chains. It is written after each fsync of one, mended by each start, and fsynced by each full export. A cut takes what it names for saved, and for the device's own. The loss of an earlier write of a chain shows too, since the last cannot come back without it.

**Test.** `TestADestroyedWriteThatNoIndexNamesKeepsTheBackupFromBeingReplaced` in internal/node/repair_test.go, and `TestADestroyedOwnOperationIsNamedThoughNoIndexHasIt` in internal/store/oplog/torn_test.go. Without the fix the export succeeds, and the list of lost operations is empty.

**Cost.** One write of 64 bytes, with no fsync, for each save that has an operation of the device's own. It has not been measured. A write that no backup has is still unnamed if a power cut takes its entry, and it decays before the next start. So is the tip of an older branch of the device's own chain.

**Attempts to break it.** An independent check tried to make `ops.latest` call a sound log damaged: a bad bit in each of its bytes, the file cut to each length, all its reads and writes failing, and 885 kills and power cuts across every write of a replacement by a shorter log, as a drop makes. None did. By reading, an export cannot fsync it during a save. With its entries ignored, the test in oplog fails.

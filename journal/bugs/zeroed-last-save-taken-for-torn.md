# zeroed-last-save-taken-for-torn: a last save that loses its receipt to a power cut, and then a sector to decay, is taken for a torn write

**Status:** open.

**How it showed.** Two answered writes share the log's last save. The power fails before the system has written the receipt or `ops.latest`, and before the next start a sector of that save turns to zeros. The save is dropped, and no damage is reported.

**Cause.** The disk then holds exactly what it would if the power had failed during that save's fsync.

**What was tried.** Any damage that a torn write cannot leave [is now told apart](decayed-last-sync-dropped.md), and [`ops.latest`](unnamed-own-write-lost.md) is a second witness. The device's own sound operations in a dropped save are kept in `salvage.torn.*`. No reading of the disk can do more. A second fsync before each answer would close the gap, and double the wait of every write. That was not built.

**Test.** `TestBugAZeroedSectorInALastSaveIsTakenForATornWrite` in internal/store/oplog/bug_zeroed_last_save_test.go, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

# zeroed-last-save-taken-for-torn: a last save that lost its receipt to a power cut, and then a sector to decay, was taken for a torn write

**Status:** fixed.

**How it showed.** Two answered writes shared the log's last save. The power failed before the system had written the receipt or `ops.latest`, and before the next start a sector of that save turned to zeros. The save was dropped, and no damage was reported.

**Cause.** The disk then held exactly what it would if the power had failed during that save's fsync. Nothing that showed the fsync to have ended was itself durable when the write was answered.

**Since then** the journal has replaced `ops.latest` and the second fsync: see [one-journal.md](../../one-journal.md). The tests are `TestAZeroedSectorInALastSaveIsNotTakenForATornWrite` and `TestTheLossOfAWholeLastSyncIsNoticed`.

**Fix.** `ops.latest` now has the length of the log too, so that it covers what is acknowledged as well as what is answered. Each save writes it after the fsync of the log, and fsyncs it before it returns. So does each start. An fsync of the receipt would not do: that usually shares its sector with the save, and the next save overwrites it.

If the second fsync fails, the save still counts, since its operations are durable, and the next save or export tries again. Until then that save is as exposed as all were before. So it is if `ops.latest` decays together with the log.

**Test.** `TestAZeroedSectorInALastSaveIsNotTakenForATornWrite`, which is the first reproduction, and `TestTheLossOfAWholeLastSyncOfOthersWritesIsNoticed`, in internal/store/oplog/torn_test.go. They fail without the fix with "no damage is reported" and "dropped in silence".

**Cost.** A second fsync for each save. The median of 1,500 single inserts in a row, on a busy virtual machine with a fast disk, went from 0.21 or 0.22 ms to between 0.31 and 0.52 ms in three runs. In `BenchmarkCommitLatency` (200 writes) it went from 5.2 to 10.0 ms with an fsync of 4 ms, and from 23 to 53 ms with one of 16 ms. The figures in docs/benchmarks.md are from before.

**Attempts to break it.** An independent check looked for an ordinary crash that passes for damage. By reading there is none: the length is written only after the log's fsync has succeeded, a drop replaces both files at one commit point, and a cut removes `ops.latest` before it truncates. `TestNoAnsweredWriteIsLostWhicheverCallOfTheDiskFails` passed 1,300 fresh seeds from 620000.

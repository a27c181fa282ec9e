# repair-on-tight-disk-discards-others-writes: a repair on a tight disk deleted others' undamaged writes

**Status:** fixed.

**Found by** an independent check of damage.

**How it showed.** A hub had the only copy of 1,000 writes, a bad bit in an older operation, and 3 MB free. The repair cut the log, and salvaged none of them.

**Cause.** If the salvage did not fit, it kept only the device's own operations, on the guess that the others had another home.

**Fix.** The fallback is deleted. The log is not cut until the whole salvage fits. The room that it asks for is reckoned from the records' sizes, so the reckoning needs no disk.

**Test.** `TestALogIsNotCutUntilAllOfItsSalvageFits` in internal/store/oplog. It replaces `TestOwnOperationsAreSalvagedOnANearlyFullDisk`, which demanded the fallback.

**Cost.** A damaged replica with too little room saves nothing until it has more. Its log says how much.

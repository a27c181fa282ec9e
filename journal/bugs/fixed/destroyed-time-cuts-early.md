# destroyed-time-cuts-early: if damage has destroyed the time at which a write was received, revoking by a later time cancels it

**Status:** fixed.

**How it showed.** Two bad bits hit the last write before a theft. After the repair, a revocation by the time of the theft would cancel that write too. It warned that it might.

**Cause.** The damaged frame had the only copy of that time, and no peer knows it. The write gets the time of the next sound frame.

**Fix.** Each save also writes its operations' ids and times to `ops.times`, where a repair finds those of the frames that are destroyed. A start fills in what a crash took from that file's end. `first-received`, which keeps the times after a repair, has a second copy too.

**Test.** `TestARevocationByTimeKeepsAWriteWhoseFrameIsDestroyed` in repair_test.go, which is the reproduction, and also damages `first-received`. Without the fix the reproduction fails with "the revocation would cancel 2".

**Cost.** 24 bytes an operation, and one write for each save, which is not fsynced. If both copies of a time are lost, as when a power cut takes one and damage the other before the next start, nothing has that time. The revocation then warns, as before.

**Attempts to break it.** An independent check damaged the log, its indexes and `first-received` in 40 random runs, and the times outlasted the repairs. An earlier write was still cancelled without a warning after its group was dropped and followed again, and when the log's end was zeroed and `ops.latest` was lost too.

# torn-write-taken-for-bad-bit: an ordinary power cut could be taken for decay of the log

**Status:** fixed.

**How it showed.** A power cut tore a save that had not been answered, and the next start reported damage and began a repair, during which a replica waits for a peer and makes no backup. It was found by reading, and then reproduced in two ways.

**Cause.** The fix of [decayed-last-sync-dropped](decayed-last-sync-dropped.md) called a frame damaged if inverting one bit of a byte that is not zero would mend its CRC. But a lost sector need not be zeros: it may keep the first bytes of the earlier receipt, and one such byte is a bit away from the new one once in 32 times. And a frame of 1 MiB has so many bits that one of them fits any wrong CRC about once in 500 times, by calculation. A crafted value makes that certain.

**Fix.** The bit does not count if its sector is as the earlier receipt left it. In a frame of one record, as every large frame is, the mended operation must also have a good signature.

**Test.** `TestAByteOfTheEarlierReceiptIsNotTakenForABadBit` and `TestALostSectorWhoseChecksumImitatesABadBitIsNotTakenForDamage` in internal/store/oplog/torn_test.go. Both fail without the fix with "ops.log was damaged". `TestABadBitBesideASectorOfZerosIsNotTakenForATornWrite` there holds that a real bad bit is still found.

**Cost.** At most one check of a signature in a recovery. A frame of several records, which has at most 2 KiB, is still judged by its CRC alone. That errs for about 4 in a million torn ones, or for a crafted value, as in [value-imitates-log-frame](value-imitates-log-frame.md).

**Attempts to break it.** An independent check read it, and found no further torn write that would pass for damage, but ran no power cuts. In the other direction, two bad bits were tried in a saved frame with a sector of zeros. The one that clears its byte has the write [dropped in silence](cleared-bit-taken-for-torn.md), by a test that is older than this fix. That has since been fixed.

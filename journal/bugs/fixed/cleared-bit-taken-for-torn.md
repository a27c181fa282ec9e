# cleared-bit-taken-for-torn: one bad bit that clears its byte, in a last save with a sector of zeros and no receipt, is taken for a torn write

**Status:** fixed.

**How it showed.** A saved write had 1,024 zeros in a value, and lost its receipt to a power cut. A space elsewhere in the value then lost its only bit. The next start dropped the write, and reported no damage. With another bit of the same byte inverted, the write was not dropped in silence.

**Cause.** `hasOneBadBit` in internal/store/oplog/torn.go passed over a bad bit whose byte was now zero, since what a torn write loses reads as zeros. The sector of zeros then made the frame look torn. That test dates from [decayed-last-sync-dropped](decayed-last-sync-dropped.md).

**Fix.** A torn write loses a whole sector or its end. So the bit is passed over only if its whole sector, or all from its byte to the end of the frame or of the log's part, is as the file was before. A bad bit that leaves just that cannot be told from a torn write, as in [zeroed-last-save-taken-for-torn](zeroed-last-save-taken-for-torn.md).

**Test.** `TestABadBitThatClearsItsByteIsNotTakenForATornWrite` in internal/store/oplog/torn_test.go is the first reproduction. It fails without the fix with "a saved write was dropped in silence". `TestALostSectorWithOneBitSetIsNotTakenForDamage` there holds that a torn write which lacks only one bit is still no damage.

**Cost.** None known.

**Attempts to break it.** An independent check moved the cleared space to 40 places across a sector, and each was reported as damage. In 40 more the bit was the only one set in its sector, which is what a torn write leaves, and none was called damage. Frames that span two parts of the log were only read. Nothing broke.

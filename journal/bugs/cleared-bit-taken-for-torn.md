# cleared-bit-taken-for-torn: one bad bit that clears its byte, in a last save with a sector of zeros and no receipt, is taken for a torn write

**Status:** open.

**How it showed.** A saved write had 1,024 zeros in a value, and lost its receipt to a power cut. A space elsewhere in the value then lost its only bit. The next start dropped the write, and reported no damage. With another bit of the same byte inverted, the write was not dropped in silence.

**Cause.** `hasOneBadBit` in internal/store/oplog/torn.go passes over a bad bit whose byte is now zero, since what a torn write loses reads as zeros. The sector of zeros then makes the frame look torn. That test dates from [decayed-last-sync-dropped](decayed-last-sync-dropped.md).

**Fix.** None was tried, as it was found too late. A torn write loses a whole sector or its end. So the bit should be passed over only if its whole sector, or all from its byte to the end of the frame, is as the file was before.

**Test.** `TestBugABadBitThatClearsItsByteIsTakenForATornWrite` in internal/store/oplog/bug_cleared_bit_taken_for_torn_test.go is expected to fail, with "a saved write was dropped in silence".

**Cost.** None known.

**Attempts to break it.** None yet.

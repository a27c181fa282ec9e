# decayed-last-sync-dropped: a bad bit in the log's last Sync was taken for a torn write, if that Sync had no receipt

**Status:** fixed.

**How it showed.** The seeded run of disasters found it. A failed write on a full disk had overwritten the receipt, and there was no checkpoint. One bad bit then had the whole last Sync dropped in silence, with any sound writes of the device's own that shared it. A power cut can take the receipt too.

**Cause.** Only a later frame, the index or the checkpoint could show that a Sync had been saved.

**Fix.** What a torn write loses reads as zeros. So a frame that one inverted bit would make sound, which its CRC shows, is damage whatever else is known, unless that bit's byte is zero. The rest of its Sync is salvaged.

**Test.** `TestABadBitInALastSyncWithNoReceiptIsNotTakenForATornWrite` in internal/store/oplog/damage_test.go. It fails without the fix with "dropped in silence".

**Cost.** Damage that leaves a sector of zeros, or a length beyond the file's end, still cannot be told from a torn write. That would take a second fsync for every write.

**Attempts to break it.** An independent check wrote five bad bytes at six places in such a Sync. It was dropped in silence, and its bytes were deleted. Now a frame is torn only if its end, or one of its sectors, is as the file was before: zeros, or the earlier receipt. Anything else is damage. The device's own sound operations in a Sync that does look torn go to `salvage.torn.*`. The tests are in internal/store/oplog/torn_test.go. A file system that shows stale blocks after a crash now causes a repair. [One case was left](zeroed-last-save-taken-for-torn.md), and has been fixed since.

A second independent check found that the test for one bad bit [took two kinds of torn write for damage](torn-write-taken-for-bad-bit.md). With that fixed, none of 31,536 random power cuts during a Sync was taken for damage. Those Syncs began at some 500 places in a sector, in plain and preallocated logs and in logs of several parts.

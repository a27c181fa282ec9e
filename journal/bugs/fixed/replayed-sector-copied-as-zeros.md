# replayed-sector-copied-as-zeros: a sector that failed after it had been replayed was copied as zeros, and its writes were lost

**Status:** fixed.

**How it showed.** The short run of disasters lost an answered write once, in seed 3, where half of all reads failed during a start. That start ended with "missing or corrupt data at byte 20". Two hundred more runs of the seed passed, so the cause was inferred from that message, and then reproduced by the test.

**Cause.** The replay read the beginning of a sector, and a later read of that sector failed often enough to count as damage. The file was set aside, and its good beginning was copied through the reader that gives zeros for a bad sector. The later salvage of the file passed over the operations that the log was thought to have, and then removed it.

**Fix.** A sector that has been read in this recovery is never taken for damage. If it fails, `Open` begins afresh, and cuts nothing.

**Test.** `TestASectorThatFailsAfterItWasReadLosesNothing` in internal/store/oplog/unread_test.go. It fails without the fix with "was not salvaged".

**Cost.** None known.

**Attempts to break it.** An independent check read the order in which a fresh and a resumed recovery read the log, for a sector that is counted on and lies beyond `readTo`, and found none. The test fails with the fix undone. No new faults were injected.

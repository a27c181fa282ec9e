# replaces-slow-under-reused-parent: each REPLACE of a row takes longer than the last, if the parent in its primary key has been replaced or used again

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** One line is saved by `REPLACE` again and again, under an order that has been replaced once. After 6,000 times a write took 12 ms, against a steady 2.3 ms before. That was one run, on a busy machine.

**Cause.** To find a row's stale inserts, the fold read all its inserts since its last delete, at every write.

**Fix.** The fix of [stale-insert-adds-up](stale-insert-adds-up.md) was undone, so no insert is stale.

**Test.** `TestReplacingARowUnderAReusedParentReadsNoHistory` in internal/store/tables, which counts allocations, and fails without the fix.

**Cost.** [stale-insert-adds-up](stale-insert-adds-up.md) is open again.

**Attempts to break it.** An independent check replaced a row 6,000 times under a parent that had been replaced, deleted and entered again, with a crash and another replacement of the parent half way. A write took 5.7 ms at first, and 4.2 ms at last.

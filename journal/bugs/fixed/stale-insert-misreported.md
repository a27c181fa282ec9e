# stale-insert-misreported: the history and the change stream treat an insert that the fold has left out as if it counted

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** A line shows 5, and its history marks an insert of 400 under the old order as `won` too. If that insert recounted, the change stream told the new line's writer that it had been overwritten, though it had not.

**Cause.** Only the fold knew which inserts were stale. The history did not ask it, and the change stream reads only the log.

**Fix.** The fix of [stale-insert-adds-up](stale-insert-adds-up.md) was undone, so no insert is stale.

**Test.** `TestAnInsertUnderAnOldParentIsReportedAsItCounts` in nested_keys_test.go, which fails in both ways without the fix.

**Cost.** [stale-insert-adds-up](stale-insert-adds-up.md) is open again.

**Attempts to break it.** An independent check ran the first cases again, and compared the history with the rows at the end of 68 random histories on real processes. They always agreed.

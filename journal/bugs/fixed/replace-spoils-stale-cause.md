# replace-spoils-stale-cause: a row that a stale insert had hidden inherits when it is entered again, if its parent has ever had a REPLACE

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** A pallet of 40 with a label is hidden, since the insert of its line is stale. The line has been saved by `REPLACE`. A device that holds everything inserts that pallet with 2, and reads 42, with the old label.

**Cause.** The writer left staleness out of a cause if the parent had any live `REPLACE`, while the fold let a stale insert stand only if the first sound insert was one. So the pallet was hidden, and its next insert had no cause.

**Fix.** The fix of [stale-insert-adds-up](stale-insert-adds-up.md) was undone, so no insert is stale. The exceptions for a `REPLACE` went with it, in the writer and in the fold.

**Test.** `TestANewRowUnderALineThatWasSavedBackInheritsNothing` in nested_keys_test.go, which gives 42 without the fix.

**Cost.** [stale-insert-adds-up](stale-insert-adds-up.md) is open again.

**Attempts to break it.** An independent check ran the first case again, and the new row inherited nothing. Replicas agreed in 68 random histories on real processes, with groups, revocations, kills and fresh replicas.

# failed-end-spoils-salvage: one failed fsync at the end of a repair left the replica saying for good that it had lost writes

**Status:** fixed.

**How it showed.** `TestNoAnsweredWriteIsLostWhicheverCallOfTheDiskFails` found it in one of about 500 seeds. Everything was back, and the status said that the log was damaged. Such a replica refuses to export or to drop.

**Cause.** The salvage file was removed, and the fsync of the folder failed. The next round opened the file again, which made an empty one, and took that for a salvage file that had decayed.

**Fix.** Once all is back, later rounds only try the removal again.

**Test.** `TestARepairEndsThoughItsLastStepFailsOnce` in internal/node/repair_test.go. It fails without the fix with "all is back, and it says".

**Cost.** None known.

**Attempts to break it.** An independent check only read it, for a crash or a second failure after the removal, and found nothing.

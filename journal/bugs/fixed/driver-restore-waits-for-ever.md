# driver-restore-waits-for-ever: an app on `database/sql` could not go on from a restored folder, and was not told why

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A folder was restored from an export, and opened by the driver with no peer in reach. Every call blocked, or failed with only "context deadline exceeded".

**Cause.** The fix of [peerless-restore-answers-at-once](peerless-restore-answers-at-once.md) made such a folder wait. The driver had no option to end that, and dropped the reason.

**Fix.** The source takes `accept_old_disk=on`, and the error of a wait that its context ends has the replica's reason.

**Test.** `TestARestoredFolderSaysWhyItWaitsAndCanBeAccepted` in sqldriver/restore_test.go fails without the fix.

**Cost.** None.

**Attempts to break it.** An independent check reran the first case as a separate program. It answered with `accept_old_disk=on`, and in later runs without it.

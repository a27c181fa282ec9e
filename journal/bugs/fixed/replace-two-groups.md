# replace-two-groups: a device with rows in two groups could not be replaced

**Status:** fixed.

**How it showed.** The new phone's `join` failed for ever with "the inviter cannot answer now".

**Cause.** The hand-over tried one `UPDATE` of all the rows, and did not count `ErrCrossPartition` among the refusals after which it goes row by row.

**Fix.** It does now.

**Test.** `TestADeviceWithRowsInTwoGroupsCanBeReplaced` in renew_test.go. It fails without the fix with that message. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check replaced a device with nine rows in three groups, and then replaced its successor. All nine rows passed on each time.

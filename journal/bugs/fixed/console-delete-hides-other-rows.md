# console-delete-hides-other-rows: the console says that no other row goes with a deletion, and other rows go

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** The rows were in a group that the device did not follow, or arrived while the question was open, or were deleted by a trigger (P240).

**Cause.** The console counted once, by foreign keys, in the rows that it held.

**Fix.** It counts again at the confirmation, and asks again if the answer differs. It says so if it lacks groups or has not synced them, and names the triggers of the tables that it reaches.

**Cost.** It names every such trigger, whatever its event.

**Test.** The three tests in e2e/console/deleting_test.go.

# narrow-submit-hides-rows: a proposal that was submitted on a device that follows only some groups hid other groups' rows

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. The fix of [submitted-check-hides-own-write](submitted-check-hides-own-write.md) left it, and did not cause it.

**How it showed.** A proposal tightened a `CHECK` of a partitioned table, and a row that fails it was then written in the south. A device that follows only the north, and was linked to the writer, submitted it. Neither that nor the dry run warned, and the row was hidden. A device that follows every group refuses it. docs/schema.md says that only such a device may make this change. The row returns when the `CHECK` is loosened.

**Cause.** `Scratch.CheckRows` in internal/store/sandbox/define.go left out `refuseUnseenRows`, which `Migrate` runs.

**Fix.** It runs it. The dry run warns, and the submission is refused unless it is forced.

**Test.** `TestADeviceThatLacksAGroupSubmitsNoCheckOverItsRowsUnlessForced` in migration_test.go.

**Cost.** Such a proposal must be submitted on a device that follows every group, or be forced.

**Attempts to break it.** An independent check submitted a `CHECK` and a `UNIQUE` index on a device that follows one group. Both were warned of and refused, and a new column and a plain index were accepted.

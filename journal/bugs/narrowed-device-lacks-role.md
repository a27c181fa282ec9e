# narrowed-device-lacks-role: `has_role()` denies a grant that the device holds in a group that `--follow` leaves out

**Status:** open.

**How it showed.** An observer of every group was also a volunteer of the south. Once it was narrowed to the north, `has_role('volunteer', 'south')` and `has_role('volunteer')` gave 0, though its grant was live.

**Cause.** In a statement, `has_role()` reads `tidewatch_grants`. Since the fix of [unfollowed-grants-show](unfollowed-grants-show.md) that leaves out the groups that are not followed. The old bug was worse, since it called a revoked grant live, so that fix stays.

**What was tried.** Nothing was built, since it was found too late to test a fix. The function could ask the ledger for the device's own grants. The device would then have to keep hearing of their revocations in a group that it does not follow.

**Test.** `TestBugANarrowedDeviceDeniesARoleThatItHolds` in bug_narrowed_device_lacks_role_test.go, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

# new-group-cancelled-unfetched: a stricter policy or a default cut cancelled the settled rows of a new group that the device had never fetched

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A hub opened the east while the founder was away, and three rows settled. The founder heard of the east from a northerner. A stricter policy, or `revoke --keep-all --partial`, cancelled all three without saying so.

**Cause.** The fix of [revoke-misses-unfetched-new-group](revoke-misses-unfetched-new-group.md) counted such a group only for the grants that a revocation might miss.

**Fix.** It counts as unfollowed for schema changes and cuts too (`followsAllOf`). A file that has a group's opening, and whose writer did not lack it, counts as word from it even if it is empty.

**Test.** `TestANewGroupThatWasNeverFetchedCountsAsUnfollowed` in drop_test.go fails without the fix, since the policy is dropped.

**Cost.** A thief of every group can hold up a stricter policy by opening a group that nobody serves, until its opening is cancelled or the founder meets another hub. It cannot hold up its revocation, since `partial` with any chosen cut is accepted.

**Attempts to break it.** An independent check imported files of a member of another group, and of a hub that lacked the new group, and the policy change stayed refused. It went through, and cancelled three rows, when that hub exported while it ran with `--accept-old-disk`. An empty group that was first heard of from an outsider is met by a whole export, and by no file for the device's holdings.

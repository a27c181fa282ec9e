# revoke-misses-unfetched-new-group: a lead of every group revokes with no refusal, though it has never fetched a group that was opened lately

**Status:** open.

**Found by.** A tester who attacked the fixes to revocations, on real processes.

**How it showed.** A lead of `*` that had once been in sync linked only to a northern device. It heard that the south had been opened, and could not fetch it. It revoked a volunteer with no refusal or warning, and her southern grant stayed live.

**Cause.** A device that has once had every group counts each later one as had (`heedUnfetched` in internal/node/groups.go). So it is treated as any revoker that is out of date, though it can tell that it lacks the group.

**What was tried.** It was only reasoned. To count such a group as unfetched would also refuse policy changes and default cuts. A thief who opens a group that nobody serves could then force that on a founder whose peers are all in groups.
And a group that is empty looks the same after a restart, unless the folder records each later group that it has synced.

**Test.** `TestBugARevokerIsToldOfANewGroupThatItHasNeverFetched` in bug_revoke_misses_unfetched_new_group_test.go.

# revoke-misses-unfetched-new-group: a lead of every group revokes with no refusal, though it has never fetched a group that was opened lately

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A lead of `*` that had once been in sync linked only to a northern device. It heard that the south had been opened, and could not fetch it. It revoked a volunteer with no refusal or warning, and her southern grant stayed live.

**Cause.** A device that has once had every group counts each later one as had (`heedUnfetched` in internal/node/groups.go). So it is treated as any revoker that is out of date, though it can tell that it lacks the group.

**Fix.** The folder records which of the later groups it has met: those in which it has caught up with a follower, or of which others' work has come (`noteMet` in internal/node/groups.go). A revocation is refused, with nothing saved, while the revoker manages any other that it did not open itself.
`partial` overcomes that at once and offline, so a thief who opens a group that nobody serves cannot put off its revocation. For policy changes and cuts, see [new-group-cancelled-unfetched](new-group-cancelled-unfetched.md).

**Test.** `TestARevokerIsToldOfANewGroupThatItHasNeverFetched` in groups_rights_test.go fails without the fix, since the revocation succeeds. `TestAnEmptyGroupThatARevokerHasOpenedOrSyncedRefusesNothing` holds the other side.

**Cost.** Folder: `met` in `catching-up.json`. A device of every group needs `partial` from when it hears of a new group until it meets a follower of that group, or of all. A thief of every group can bring that about, until its opening is cancelled.

**Attempts to break it.** An independent check found nothing refused to an offline founder with empty groups of its own, and a thief's empty group gave way to `partial`. But a founder who writes first in a group that another has opened is refused for good if it syncs only by files, which this fix caused. And a stricter policy, or the default cut with `partial`, still cancels the unfetched group's settled rows without saying so.

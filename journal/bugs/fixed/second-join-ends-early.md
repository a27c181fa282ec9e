# second-join-ends-early: a member's join for a wider grant ended with none of its new groups

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A member of the north joined again with a ticket for `*`. The join ended well with 6 operations of 1,006. `revoke --keep-all` then gave no warning, and cancelled 1,000 settled rows of the south everywhere.

**Cause.** The grant was held back only in a folder that began empty, and a grant in the root descends from nothing in the groups. And only groups that had been left out or dropped counted as unfollowed, not those that had never been fetched.

**Fix.** Once the grant has come, the replica probes the inviter, and reports the grant as `waiting` until it shows all that the inviter had then (internal/node/join.go). That includes a group which the inviter has left and hands over.
A followed group counts as unfollowed for revocations and schema changes while its first download is incomplete, and the log has nothing of it or only a part.

**Test.** `TestASecondJoinEndsOnlyWithAllThatTheInviterHas` and `TestAGroupThatWasGainedCountsAsUnfollowedUntilItHasBeenFetched` in filling_test.go fail without the fix, with no rows and with no refusal.

**Cost.** Such a join takes a round trip more, or five seconds if the inviter neither follows nor holds a group that the ticket covers. A hub that has never met another hub is refused those changes while it has nothing of some group, unless it has synced that in the present run or is started with `--accept-old-disk`. So is a device that gains an empty group by a file.

**Attempts to break it.** An independent check joined again under load, over a slow link, and through inviters that had left the group or held nothing of it. Each join ended with every row. It failed, as it should, when the inviter was killed or the joiner revoked.

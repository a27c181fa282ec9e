# revoke-misses-dropped-group: a revoker who had left out a group was not told that the key's grant there lived on

**Status:** fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A volunteer had a grant in the north and one in the south. A lead of every group, who ran with `--follow north`, revoked her with no warning, and then saw no live grant.
Her next write in the south showed on every replica, against P86.

**Cause.** The plan checked for unfollowed groups only under the grants that it knew of. A grant that was made in such a group is just what it cannot know of.

**Fix.** The plan, and so the dry run too, warns whenever the revoker manages a group that it has left out or has not fetched again, and says to revoke the key from a follower too (`checkUnseenGrants` in ledger/revoke.go).
That device cannot end the grant itself: a revocation names its grants, and is written in their group. A refusal would leave a thief the grants that are known as well.

**Test.** `TestARevokerIsToldOfTheGroupsWhoseGrantsItCannotSee` in internal/core/ledger/revoke_test.go fails without the fix, with an empty warning.

**Cost.** Such a device is warned at every revocation, whether or not the key has another grant. If it has one, that is live until a second device acts.

**Attempts to break it.** A tester revoked from a narrowed device on real processes: by `replace`, with a group that was opened after the narrowing, and with one whose opener was revoked or cancelled. Each gave the warning.

# revoke-misses-dropped-group: a revoker who had left out a group was not told that the key's grant there lived on

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A volunteer had a grant in the north and one in the south. A lead of every group, who ran with `--follow north`, revoked her with no warning, and then saw no live grant.
Her next write in the south showed on every replica, against P86.

**Cause.** The plan checked for unfollowed groups only under the grants that it knew of. A grant that was made in such a group is just what it cannot know of.

**Fix.** A revocation is refused, with nothing saved, whenever the revoker manages a group that it has left out or has not fetched again (`checkUnseenGrants` in ledger/revoke.go). So one that succeeds has ended all that P86 says.
With `partial` it ends the grants that are known, at once and offline, and warns of the rest. The refusal names that flag. The console offers it as a box to tick.
The volunteers' app offers it in place of its usual button, and afterwards no longer says that the phone is shut out everywhere. The first fix was only the warning, which a script does not read.

That device cannot end the grant itself. An operation in the root that ended a key's grants unseen would have no cut for their work: it would cancel all of it, or none of the thief's.

**Test.** `TestARevokerWhoCannotSeeSomeGrantsMustAcceptAPartialRevocation` in internal/core/ledger/revoke_test.go fails without the fix, since the plan succeeds.

**Cost.** Such a device needs `partial` for every revocation, whether or not the key has another grant. If it has one, that is live until a second device acts.

**Attempts to break it.** An independent check revoked from a narrowed device on real processes: by `replace`, with a group that was opened after the narrowing, and with one whose opener was revoked or cancelled. Each gave the warning.
That was the first fix. Another independent check had a thief open groups that nobody served, which did not get a founder's revocation refused. `revoke` and `replace` were refused on a narrowed lead, and they and `propose` took `--partial`.
But `--partial` was refused too, with nothing revoked, if the lead still held a grant of the key's in a group that it had left out.
And a lead that had heard of a new group, and had never fetched it, revoked with no refusal or warning, and missed a grant there. The console and the app were only read.

# two-restored-wait-for-ever: two restored members of a group never answer while a third member that one of them remembers is away

**Status:** fixed.

**Found by.** The outside check, on real processes: `run -seed 10103 -groups -discovery -replicas 4 -rate 30 -deliveries 1`, at 5f3f92ec.

**How it showed.** The two replicas of the south were restored two seconds apart, one from an old copy and one from its key. Both answered `catching_up` until the run ended, 140 s later, and named no missing peer.
All four replicas were up and linked, the two of the north were synced, and the two of the south had the same heads and hash. No answer was wrong, and nothing was lost.
It showed again at 03f7701, in `run -seed 10127 -groups` and `run -seed 10130 -groups -discovery`. Since that commit the one with the empty disk says that it has only a part of the database, though it has its peer's hashes, and refuses an export.

**Cause.** Each of the two waits for a member to vouch for the group, and they end that by counting their rounds down together.
But two rules judged absent peers. The doubt gave up on one after ten seconds with two members who were sure. The gate had a rule of its own, which held the rounds at their greatest while any peer of the last run was away, and never gave up.
In the run those peers were liars who had linked once, and an honest member that is switched off does the same.
The fix of [key-only-restore-gives-up](key-only-restore-gives-up.md) made a device that is restored from its key a copy too, and so widened this.

**Fix.** The gate's rule is gone, and the doubt alone decides when a copy gives up on an absent peer. A copy that waits for a group's voucher now names the group.

**Test.** The story "two restored members of a group give up on a third that is away", in check/story/restore.go, fails without the fix with `catching_up`.

**Cost.** The two may then lack what only the absent member has, as a single copy may: see [absent-peer-outweighed](absent-peer-outweighed.md).

**Attempts to break it.** An independent check restored two members of a group while a third was away: from a copy and a key, from two copies, and from two keys. They answered within 11 s each time, without what only the third had.

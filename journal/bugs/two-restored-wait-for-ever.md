# two-restored-wait-for-ever: two restored members of a group never answer while a third member that one of them remembers is away

**Status:** open.

**Found by.** The outside check, on real processes: `run -seed 10103 -groups -discovery -replicas 4 -rate 30 -deliveries 1`, at 5f3f92ec.

**How it showed.** The two replicas of the south were restored two seconds apart, one from an old copy and one from its key. Both answered `catching_up` until the run ended, 140 s later, and named no missing peer.
All four replicas were up and linked, the two of the north were synced, and the two of the south had the same heads and hash. No answer was wrong, and nothing was lost.
It showed again at 03f7701, in `run -seed 10127 -groups` and `run -seed 10130 -groups -discovery`. Since that commit the one with the empty disk says that it has only a part of the database, though it has its peer's hashes, and refuses an export.

**Cause.** This was worked out from outside, by starting the run's folders again with one thing changed at a time. Each of the two waits for a member to vouch for the group, and a peer that is catching up vouches for nothing.
They end each other's wait only if neither remembers a peer that is away. In the run those peers were liars who had linked earlier and had acknowledged nothing, and an honest member that is switched off does the same.
Two copies already waited so at e51d6b9c. The fix of [key-only-restore-gives-up](key-only-restore-gives-up.md) made a device that is restored from its key a copy too, and so widened this.
At 03f7701, two that were both restored from their keys also waited with no peer away, in one trial. At 3af4f76 they had answered.

**What was tried.** No fix has been tried, for lack of time. [The API](../../docs/api.md#catching-up) says that a copy gives up on an absent peer after ten seconds with two other members, and that `--accept-old-disk` ends the wait.

**Test.** The story "two restored members of a group give up on a third that is away", in check/story/restore.go, is expected to fail. A random `run -groups` can also meet this.

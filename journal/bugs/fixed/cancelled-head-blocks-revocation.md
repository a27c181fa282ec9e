# cancelled-head-blocks-revocation: a device that had dropped a group was refused every revocation for good, once an old head of that group was cancelled

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A founder dropped the south, whose last write was a thief's. A hub revoked the thief and kept nothing. The founder followed the south again and synced, yet needed `partial` for every revocation, and could tighten no policy.

**Cause.** The fix of [empty-peer-refetches-dropped-group](empty-peer-refetches-dropped-group.md) waited for each old head, and no peer offers one that is cancelled.

**Fix.** A drop also records each head's seq and grants. A head is not waited for if the log shows by those that it has been cancelled since, and a final source has completed the group (`isOwed` in internal/node/groups.go). A newcomer's word is still not enough. A run with `--accept-old-disk` that syncs the group ends the wait too, for good.

**Test.** `TestADroppedGroupIsFetchedAgainThoughItsOldHeadIsCancelled` in drop_test.go fails without the fix, since the revocation is always refused.

**Cost.** Folder: `dropped_heads` takes the place of `dropped_at` in `peers.json`. A head that a policy change has barred still needs `--accept-old-disk`, once. The first fix excused more, which was [stale-member-vouches-dropped-group](stale-member-vouches-dropped-group.md).

**Attempts to break it.** An independent check showed that the fix lets a member who is out of date vouch for a dropped group with no revocation and no change of schema, if the head's grant was made in the group and that member lacks it. A stricter policy then cancelled three settled rows, where the build before refused it. An unrelated `CREATE TABLE` after the drop let `revoke --keep-all` do the same.

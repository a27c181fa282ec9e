# stale-member-vouches-dropped-group: a member who was out of date could vouch for a dropped group, and a stricter policy then cancelled its settled rows

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A founder dropped the south, whose last writes used a grant that had been made there. It followed the south again from a member who lacked that grant, or after an unrelated `CREATE TABLE`. A stricter policy, or `revoke --keep-all`, then cancelled those writes with no warning.

**Cause.** The fix of [cancelled-head-blocks-revocation](cancelled-head-blocks-revocation.md) caused it. It took a grant that had not come back, or any change of schema, for a sign that a head was cancelled.

**Fix.** A head is excused only if the log shows that it is cancelled: a grant that is held would not leave live the head, or an operation that made its grants (`HasCancelled` in ledger/follow.go). A drop records each author's last live operation, so a cancelled head excuses nobody else's work.

**Test.** `TestAMissingGrantDoesNotExcuseADroppedHead` in drop_test.go fails without the fix with "the south counts as synced".

**Cost.** `peers.json` has an entry for each author of a dropped group. If a policy change has barred one of those writes since, which the device cannot tell without it, the group stays unsynced until a run with `--accept-old-disk` syncs it.

**Attempts to break it.** Both first cases now hold. But an independent check revoked the author of four dropped writes, keeping three. The fourth was excused, and the three with it. A member who was out of date then vouched for the group, and a stricter policy cancelled them.

# newcomer-syncs-dropped-group: a member who lacked a dropped group's rows had it count as synced, and the device then forked its key

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A founder wrote three rows in the south, and dropped it. It followed the south again from a member who had been off since before those rows. It answered no rows, with no `unsynced_groups`, and took a write there that forked its key.

**Cause.** Only the refusal of revocations and policy changes waited for the group's old heads. Whether it was synced, and so whether the device might write there, went by any member's word.

**Fix.** A dropped group is not synced while one of its old heads is owed, and the rest follows from that. A head that is shown to be cancelled is excused as in [cancelled-head-blocks-revocation](cancelled-head-blocks-revocation.md).

**Test.** `TestAStalePeerDoesNotSyncADroppedGroup` in drop_test.go fails without the fix with "the south counts as synced".

**Cost.** If no peer within reach has the old heads, the group stays unsynced, and a device that had written there takes no write there, until one has or it syncs the group with `--accept-old-disk`.

**Attempts to break it.** The group came back for an independent check after its last writer, that writer's coordinator, or the device itself had been revoked. If a policy change has barred its last write, it stays unsynced beside every follower, `sync` fails, and no message names `--accept-old-disk`. If that write was the device's own, it can write there no more. The build before did not refuse that.

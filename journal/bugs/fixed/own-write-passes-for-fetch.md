# own-write-passes-for-fetch: a device's own write in a group that it had never fetched counted as a fetch

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A second founder had met only a northern peer, and was rightly refused a revocation. It inserted one row in the south. `revoke --keep-all` of a southerner, or a stricter policy, then went through with no warning, and cancelled the south's settled rows everywhere.

**Cause.** A group that was never fetched counted so only while the log held nothing of it, or a part.

**Fix.** What the log holds counts only if the group has been met: a follower has brought the device up to date there, a file whose writer did not lack it has brought it, or something had come before the device's own first write (`noteMet` in internal/node/groups.go).

**Test.** `TestADevicesOwnWriteDoesNotFetchAGroup` in drop_test.go fails without the fix, since the revocation succeeds.

**Cost.** Such a device is refused those changes until it has met the group, even if nobody else has written there. A member who has just joined, and holds nothing yet, still counts as a follower.

**Attempts to break it.** An independent check had the device enrol a member or a hub in the unfetched group, and import that one's writes. The revocation was still refused. A coordinator that gained an empty group by a file could revoke there.

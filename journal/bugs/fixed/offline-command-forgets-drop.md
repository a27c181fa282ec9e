# offline-command-forgets-drop: after a drop, a command without serve took the group for followed and empty, and hid or cancelled its rows everywhere

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A founder ran with `--follow north`, dropped south, and stopped `serve`. `migrate` then added a `UNIQUE`, or tightened a policy, though it refuses both while `serve` runs. Every row of south vanished on every replica. `revoke --keep-all` gave no warning.

**Cause.** `--follow` is not remembered, so the command followed every group. The guards asked only what is followed, and not whether it has been fetched.

**Fix.** `peers.json` lists the groups that were left out or dropped, until the replica has caught up with each. The guards count those as not followed.

**Test.** `TestAGroupThatWasLeftOutCountsAsUnfollowedUntilItHasBeenFetched` in drop_test.go, which fails without the fix. In the independent check's script both migrations are now refused, and the revocation warns as it does with `serve`.

**Cost.** A device that has once been narrowed makes no such schema change until it has synced every group that it left out. If a group has no member in reach, `--accept-old-disk` overrides that.

**Attempts to break it.** An independent check found that the guard outlasts a kill, a sync of another group and a run with `--accept-old-disk`, and lifts after a real fetch. But it is also lifted by a peer that has none of the group's rows, by a restore from the key and an export, and by damage to `peers.json`, and a stricter policy then cancelled settled rows (`empty-peer-refetches-dropped-group`).

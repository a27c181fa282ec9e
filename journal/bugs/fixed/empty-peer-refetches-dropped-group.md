# empty-peer-refetches-dropped-group: a dropped group counted as fetched again when it was not, and a migration cancelled its settled rows

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [offline-command-forgets-drop](offline-command-forgets-drop.md), on real processes.

**How it showed.** After a drop, the hub linked to a member of the group who had none of its rows yet. Or it was restored from its key and a later export, or its `peers.json` was damaged. A stricter policy then cancelled the group's rows with no warning.

**Cause.** Any peer that was caught up with could vouch for the group, and the record of the drop was in `peers.json` alone.

**Fix.** A drop records the group's heads, and the group is not fetched until those are back. A folder that has been restored from its key, or cannot read that file, counts every unsynced group of which it holds nothing as unfetched.

**Test.** Two cases of `TestAGroupThatWasLeftOutCountsAsUnfollowedUntilItHasBeenFetched` in drop_test.go, which fail without the fix. The damaged file has no test.

**Cost.** If a dropped head has since been cancelled, and so is offered by no peer, such schema changes needed `--accept-old-disk`, until [cancelled-head-blocks-revocation](cancelled-head-blocks-revocation.md). A restored folder does not know the heads, so there a newcomer can still vouch, as it can for any group that a device meets for the first time.

**Attempts to break it.** An independent check found that it holds after a kill, a damaged `peers.json` and a restore with a restart. But a second drop, after a partial fetch, replaces the recorded heads, and a stricter policy then cancels the rows again (second-drop-forgets-heads).

# lost-peers-file-forgets-drop: a folder that had lost `peers.json` took a dropped group for an empty one

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A founder dropped the south, and `peers.json` was removed, which the documents call harmless. `revoke --keep-all` then cancelled a settled row with no warning, and a write in the south forked the founder's key.

**Cause.** The groups of which the log has nothing counted as unfetched if the file was unreadable, but not if it was missing. How long the device's own chain had been was in that file alone.

**Fix.** A missing file counts as an unreadable one does, and a new database writes the file at its first start. The lengths of the device's own chains are read from `dropped.*.ops`.

**Test.** `TestADropOutlastsTheLossOfTheListOfPeers` in drop_test.go fails without the fix with "want catching_up".

**Cost.** After the loss, groups that really are empty count as unfollowed too, until they have been synced. A device that has lost `dropped.*.ops` as well can still fork its key.

**Attempts to break it.** It held when an independent check removed or emptied the file after a drop. After `--follow` alone, that gave [lost-peers-file-forgets-narrowing](lost-peers-file-forgets-narrowing.md).

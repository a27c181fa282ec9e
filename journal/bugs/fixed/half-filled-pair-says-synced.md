# half-filled-pair-says-synced: two empty disks of a group end each other's wait, and answer from a part of it as `synced`

**Status:** fixed.

**Found by.** An independent check that attacked the undoing of the fix of [empty-disk-answers-part-of-group](empty-disk-answers-part-of-group.md), on real processes. That undoing caused it. It is [empty-disks-vouch-for-each-other](empty-disks-vouch-for-each-other.md) again, in a database with groups.

**How it showed.** Two new devices of the north were linked to the hub, to a member of the south and to each other. The hub died during the download. After 5 s both counted 247 of 600 rows, with `"synced": true` and no unsynced group.
Without the link between them, both name the north as unsynced. Before the undoing they wait.

**Cause.** Once the south has filled the root, `holdsOnlyPart` in internal/node/gate.go is false. Each then counts its rounds down, and the other takes it for a peer that has filled the north.

**Fix.** The wait is back for each group of which the log holds something.

**Test.** `TestTwoHalfFilledDisksOfAGroupDoNotCallItSynced` in filling_test.go is the reproduction, which failed before.

**Cost.** [handed-group-never-fills](handed-group-never-fills.md) was open again, and has since been fixed.

**Attempts to break it.** An independent check ran 24 random rounds in which three devices filled one group from a hub or a leaver over links that were cut, and from each other, with writes and kills. None called a part synced.

# half-filled-pair-says-synced: two empty disks of a group end each other's wait, and answer from a part of it as `synced`

**Status:** open.

**Found by.** A tester who attacked the undoing of the fix of [empty-disk-answers-part-of-group](empty-disk-answers-part-of-group.md), on real processes. That undoing caused it. It is [empty-disks-vouch-for-each-other](empty-disks-vouch-for-each-other.md) again, in a database with groups.

**How it showed.** Two new devices of the north were linked to the hub, to a member of the south and to each other. The hub died during the download. After 5 s both counted 247 of 600 rows, with `"synced": true` and no unsynced group.
Without the link between them, both name the north as unsynced. Before the undoing they wait.

**Cause.** Once the south has filled the root, `holdsOnlyPart` in internal/node/gate.go is false. Each then counts its rounds down, and the other takes it for a peer that has filled the north.

**What was tried.** No fix has been tried, for lack of time. As for [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md), a peer would have to say in which groups nobody has filled it.

**Test.** `TestBugTwoHalfFilledDisksOfAGroupCallItSynced` in bug_filling_test.go is expected to fail.

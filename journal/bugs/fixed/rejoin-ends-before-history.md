# rejoin-ends-before-history: a repeated `join` on an empty disk ended well with 10 operations of 3,000, and the device then answered from those

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A device lost all but its key, and ran the same `join` again. With the inviter paused, `serve` then counted 8 rows of 3,000.

**Cause.** The arrival of the grant was taken for the end of the download. But a repeated join gets its old grant, and a grant in the root descends from nothing in the groups.

**Fix.** The grant ends nothing any more. It is the other way round: the replica reports its ticket's grant as `waiting` until peers have filled the folder, so a caller that waits for it has all that the inviter had.

**Test.** `TestARepeatedJoinEndsOnlyWithAllThatTheInviterHas` in filling_test.go fails without the fix with "it answers with".

**Cost.** A join ends when the inviter's list has been caught up with, a moment after the grant. If the inviter does not carry all the device's groups, it ends only when the device has given up on other carriers, some seconds later.

**Attempts to break it.** An independent check joined to full and empty groups and to `*`, also under load with a metered inviter, and each device then read and wrote offline. A join through an inviter that holds the group and does not follow it fails: [handed-group-never-fills](handed-group-never-fills.md).

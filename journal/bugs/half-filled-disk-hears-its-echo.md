# half-filled-disk-hears-its-echo: a half-filled disk answers as `synced` once a new device has fetched its half

**Status:** open.

**Found by.** A tester who attacked the fixes to catching up, on real processes. No fix caused it. It is a gap in that of [empty-disks-vouch-for-each-other](empty-disks-vouch-for-each-other.md).

**How it showed.** A device had fetched 244 of the north's 600 rows when its hub went away. A new device of the north got the root from a member of the south, and gave up on the north. The first then linked to it, and after 6 s counted 244 rows with `"synced": true`. The second still named the north as unsynced. Without that link the first waits.

**Cause.** A replica that has given up on a group stops filling, and states no rounds, though all that it later holds of the group comes from a peer that holds only a part. `track` in internal/node/gate.go takes it for a peer that fills the group.

**What was tried.** No fix has been tried, for lack of time. A peer would have to say in which groups nobody has filled it.

**Test.** `TestBugAHalfFilledDiskIsFilledByItsOwnHalf` in bug_filling_test.go is expected to fail.

# handed-group-never-fills: an empty disk that gets a group from a device which has left it never answers, and its `join` fails

**Status:** open.

**Found by.** A tester who attacked the fixes to catching up, on real processes. The fix of [empty-disk-answers-part-of-group](empty-disk-answers-part-of-group.md) caused it.

**How it showed.** A founder that held the north ran with `--follow south`, and gave out a ticket for the north. The `join` fetched every operation, and failed after a minute with "nothing has arrived". The device then refused reads and writes with "it has only a part of the database", also under `serve` with the founder up. So did a ticket for `*`, and a new hub whose only peer had left a group.
If that peer follows the group, all is well. Before the fix the join ended at once, and the device answered after 5 s and named the group as unsynced.

**Cause.** A narrowed device hands a group over, but is never caught up with in it. `holdsOnlyPart` in internal/node/gate.go waits for any group of which the log holds something, until a peer has been caught up with there.

**What was tried.** In a trial build whose `holdsOnlyPart` looks only at the root, the join ends and the device answers after 5 s. That undoes the fix which caused this. It was tried in 1b73ec77, and taken back, since it let in a wrong answer: [half-filled-pair-says-synced](half-filled-pair-says-synced.md).
A cure has to tell a peer that has stalled half way from one that has sent all it holds, but cannot vouch for the group. Until then, `--accept-old-disk` or a peer that follows the group ends the wait.

**Test.** `TestBugAnEmptyDiskThatIsHandedAGroupNeverAnswers` in bug_filling_test.go is expected to fail.

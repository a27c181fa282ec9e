# handed-group-never-fills: an empty disk that gets a group from a device which has left it never answers, and its `join` fails

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. The fix of [empty-disk-answers-part-of-group](empty-disk-answers-part-of-group.md) caused it.

**How it showed.** A founder that held the north ran with `--follow south`, and gave out a ticket for the north. The `join` fetched every operation, and failed after a minute with "nothing has arrived". The device then refused reads and writes with "it has only a part of the database", also under `serve` with the founder up. So did a ticket for `*`, and a new hub whose only peer had left a group.
If that peer follows the group, all is well. Before the fix the join ended at once, and the device answered after 5 s and named the group as unsynced.

**Cause.** A narrowed device hands a group over, but is never caught up with in it. `holdsOnlyPart` in internal/node/gate.go waits for any group of which the log holds something, until a peer has been caught up with there.

**Fix.** The narrowed device already asks each follower whether it has saved its heads in a group that it has left. It now states in `Standing` the groups in which the answer was yes.
That completes the download as being caught up with does, by the rules of [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md). It is said on every link, so a restart after the last operation changes nothing.
The group stays unsynced until a follower is met. A first attempt, in 1b73ec77, stopped waiting for groups altogether, and caused [half-filled-pair-says-synced](half-filled-pair-says-synced.md).

**Test.** `TestAnEmptyDiskThatIsHandedAGroupAnswers` in filling_test.go is the reproduction, which failed before. So did 8 of 60 seeds of `TestRandomStarts`.

**Cost.** Protocol: a field in `Standing`.

**Attempts to break it.** An independent check joined for one group and for all over a slow link, through a founder that had left a group. Each join ended with every row. But a founder that had left after the group's first row ended a half-filled device's wait, which then answered from its part.

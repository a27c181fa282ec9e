# command-answers-part-of-second-group: a command without `serve` answers from a part of a group, if the folder was first filled with `--follow`

**Status:** open.

**Found by.** A tester who attacked the fixes to catching up, on real processes. No fix caused it. It is a gap in that of [command-forks-half-filled-folder](command-forks-half-filled-folder.md).

**How it showed.** An empty folder was filled with `--follow south`. It then followed the north too, and that download was cut off. `serve` refused to answer, but `tidewatch sql` counted 244 rows of 601, with only the note on unsynced groups that it always gives. Without the narrowed run it refuses.

**Cause.** `watchPeers` in internal/node/peers.go has an offline run wait only if the folder has been filled in no group at all.

**What was tried.** No fix has been tried, for lack of time. It could also wait if the log holds something of a followed group that is not among those filled.

**Test.** `TestBugAnOfflineFolderAnswersFromAPartOfItsSecondGroup` in bug_filling_test.go is expected to fail.

# command-answers-part-of-second-group: a command without `serve` answers from a part of a group, if the folder was first filled with `--follow`

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. No fix caused it. It is a gap in that of [command-forks-half-filled-folder](command-forks-half-filled-folder.md).

**How it showed.** An empty folder was filled with `--follow south`. It then followed the north too, and that download was cut off. `serve` refused to answer, but `tidewatch sql` counted 244 rows of 601, with only the note on unsynced groups that it always gives. Without the narrowed run it refuses.

**Cause.** `watchPeers` in internal/node/peers.go has an offline run wait only if the folder has been filled in no group at all.

**Fix.** It also waits if it holds a part of a group that it follows, by the record that [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md) brought.
That the log holds something of the group would not do, since that may be the device's own writes.

**Test.** `TestAnOfflineFolderDoesNotAnswerFromAPartOfItsSecondGroup` in filling_test.go is the reproduction, which failed before.

**Cost.** Availability: until `sync` has run, such a folder gives only `stale` reads, unless `--follow` leaves that group out.

**Attempts to break it.** An independent check found that the refusal outlasts a good `sync --follow`, if the owner has settled for the other group. `sql` has no `--follow`, so only `drop` or the rest of the download ends it.

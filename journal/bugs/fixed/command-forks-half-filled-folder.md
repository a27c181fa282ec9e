# command-forks-half-filled-folder: a half-restored folder answered and wrote at once, in a command without `serve` or a start without `--peer`

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A restore from the key was stopped during its download. `tidewatch sql` counted 329 rows of 3,002, and an insert forked the key without a warning. So did `serve` answer, if it remembered no peer and was given none.

**Cause.** A run that was offline, or knew of no peer, skipped every wait, whatever `peers.json` said. The command's warning went only by the groups that had been vouched for.

**Fix.** A folder whose first download was cut off waits however it is opened, as a cut log does. `DB.IsPartlyRestored`, and so the warning before a write, now also covers a restored folder that knows of peers and has caught up with none, and one that has been shown a later write of its own.

**Test.** `TestAHalfFilledFolderWaitsHoweverItIsOpened` in filling_test.go fails without the fix with "it answers with".

**Cost.** Availability: such a folder gives only `stale` reads until `sync` has run, or it is started with `--accept-old-disk`. An import does not end that.

**Attempts to break it.** An independent check cut off the download of a group. `sql` refused, while `status`, `verify` and `export` still ran. But after a first run with `--follow` it answers: [command-answers-part-of-second-group](command-answers-part-of-second-group.md).

# dropped-rows-stay-in-journal: a dropped group's latest rows stayed in the file `journal`

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** After a drop, the text of the group's rows could still be read in `journal`.

**Cause.** Each save is also written to the journal. A checkpoint begins a new lap, and leaves the old records until later saves overwrite them.

**Fix.** Before a log is replaced, the journal makes a checkpoint and zeroes its commits.

**Test.** `TestADroppedGroupsRowIsInNoFile`, in internal/testing/acceptance/values.

**Cost.** Each replacement of the log writes up to 2 MiB more, with one fsync.

**An independent try at breaking it.** Six kills and six power cuts during or just after a drop; no write was lost, `verify` passed, and no file had the last dropped row.

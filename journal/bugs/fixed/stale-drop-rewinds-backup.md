# stale-drop-rewinds-backup: opening a backup replaces its log with the draft of an earlier, killed `drop`

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** A backup that deletes nothing had kept `replacing` and the draft. Opening it erased 3,000 later rows.

**Cause.** The commit did not say which log it replaced. [stale-drafts-destroy-backup](stale-drafts-destroy-backup.md) is the same mistake.

**Fix.** The commit has the size of each part of the old log and of the new. If a part has another size, the drop was finished long ago, and the draft is removed. A hash would let one bad bit undo half of a commit.

**Cost.** A few lines more in `replacing`.

**Test.** `TestACommitThatABackupHasKeptReplacesNoLaterLog` in internal/store/oplog.

**An independent try at breaking it.** A killed drop's draft was kept in a backup that was refreshed after the group had been followed and dropped again, with one unsent write and a kill; all 61 rows stayed, and verify passed.

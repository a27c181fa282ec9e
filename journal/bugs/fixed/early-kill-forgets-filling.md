# early-kill-forgets-filling: a folder that was killed just after its first save answered from that part

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** `join` was killed as soon as the log had rows. `sql` then counted 2 rows of 1,500 with no note.

**Cause.** The mark of a half-filled folder was saved on a goroutine once operations had been fetched, so the log could be saved first.

**Fix.** The mark is saved before the first save into an empty log, by `beginFilling` in internal/node/restore.go.

**Test.** `TestAFolderThatIsKilledAtItsFirstSaveKnowsThatItIsBeingFilled` in internal/node/start_test.go fails without the fix with "it answers with".

**Cost.** One small write before the first save.

**Attempts to break it.** An independent check killed `join` as soon as its log grew. The folder was marked, `sql` was refused, and the same ticket then finished the join.

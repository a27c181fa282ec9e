# lost-peers-file-forgets-filling: a half-filled folder that had lost `peers.json` counted as whole

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A first download was cut at 241 of 600 rows, and `peers.json` was removed. `export` gave a backup of the part, and `serve` answered with it.

**Cause.** The marks of a half-filled or restored folder were in the list of peers, whose loss is promised to be harmless.

**Fix.** They have a file of their own, `catching-up.json`, which is written only when they change. A folder in which that cannot be read waits as a half-filled one does.

**Test.** `TestAHalfFilledFolderWaitsWithoutItsListOfPeers` in filling_test.go fails without the fix with "it answers with".

**Cost.** Folder: one more file. A folder from which that is removed counts as complete, as operating.md says.

**Attempts to break it.** An independent check removed `peers.json` after a killed `join`. `sql` was refused until the join had been run again.

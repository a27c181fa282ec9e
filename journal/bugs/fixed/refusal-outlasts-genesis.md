# refusal-outlasts-genesis: a replica that linked while its peer saved the genesis was refused for good

**Status:** fixed.

**How it showed.** The outside check linked two empty replicas just as one of them imported the database. In 5 tries of 524 the other stayed empty, with the refusal "it does not hold the database yet". That made `TestScenarios` fail now and then.

**Cause.** It came with the file that records which database a folder holds (7c729a18). The first commit wrote that file with the lock released, after the ledger had published its verdicts and before the history knew of the save.
A step in that gap saw the new generation, judged every link by a history that was still empty, and had no reason to judge them again.

**Fix.** That file is written under the lock, so nothing runs between the ledger's commit and the history's.

**Test.** `TestACommitLetsNobodyInOnceItHasPublished` in internal/store/replica/replica_test.go fails without the fix with "let others in after it had published its verdicts".
The first reproduction, run again on a loaded machine, did not meet the gap with or without the fix, in about 375 tries each. With the write of that file slowed by 100 ms, 16 of 25 tries stayed empty without the fix, and none of 501 with it.

**Cost.** Once in a folder's life, a step waits for one small file to be written.

**Attempts to break it.** An independent check read what else releases the lock in a save. Nothing does between the ledger's publishing and the history's settling. But a link that opens earlier in a save is judged by what is staged,
and a run showed that this stood if the save failed: see [failed-save-decides-access](failed-save-decides-access.md).

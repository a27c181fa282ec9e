# reinstated-empty-disk-forks: a revoked device that was restored from its key forks it when it is reinstated

**Status:** fixed. It was found beside the fix of [revoked-empty-disk-waits](revoked-empty-disk-waits.md), and no fix caused it.

**Found by.** An independent check that attacked that fix, on real processes.

**How it showed.** A member whose writes were all in its group was revoked, and was restored from its key. It was given only the root, and answered. The revocation was withdrawn.
A client that kept retrying a write had it accepted before the group had arrived, though the founder was linked and had all of it. The key forked. Nothing was lost.

**Cause.** A folder that began empty stops waiting once it learns that it is revoked. It had met none of its own writes, so it did not know that it was restored, and a reinstatement begins no new wait.

**What was tried before the fix.** A fix was built, and left out. `reviewRestore` kept a revoked folder with a used key as filling, and `reviewPeers` began a new wait once the key was reinstated.
The independent check's script then passed twice, and forked the key in its third run. By reading, a write can come between the save of the withdrawal and the next review.
The wait would have to begin in the step that saves the withdrawal, or the ledger would have to refuse the write, as it does in a dropped group (`AwaitOwn`). Neither was built.

**Fix.** An empty folder whose key was made elsewhere is old in every row of [the floor](../../the-floor.md). A revoked device answers but settles nothing, so the group is still old when the key is reinstated, and takes no write until a follower has been met.

**Test.** `TestAReinstatedDeviceWithAnEmptyDiskDoesNotWriteBeforeItsOwnWritesAreBack` in internal/testing/acceptance/catchup/reinstated_test.go. It failed before the fix.

**An independent try at breaking it.** The wiped and revoked device was killed, and heard of a new grant only from another group's member; it took no write until its own were back, and did not fork.

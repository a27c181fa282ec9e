# reinstated-empty-disk-forks: a revoked device that was restored from its key forks it when it is reinstated

**Status:** open. It was found beside the fix of [revoked-empty-disk-waits](revoked-empty-disk-waits.md), and no fix caused it.

**Found by.** A tester who attacked that fix, on real processes.

**How it showed.** A member whose writes were all in its group was revoked, and was restored from its key. It was given only the root, and answered. The revocation was withdrawn.
A client that kept retrying a write had it accepted before the group had arrived, though the founder was linked and had all of it. The key forked. Nothing was lost.

**Cause.** A folder that began empty stops waiting once it learns that it is revoked. It had met none of its own writes, so it did not know that it was restored, and a reinstatement begins no new wait.

**What was tried.** No fix was built, for lack of time. A device could wait for a group that it regains, if its folder began empty with a used key.

**Test.** `TestBugAReinstatedDeviceWithAnEmptyDiskWritesBeforeItsOwnWritesAreBack` in bug_reinstated_empty_disk_forks_test.go is expected to fail.

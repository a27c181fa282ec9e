# widened-keeper-goes-unasked: a restored hub did not wait, in the north, for a peer that had gained the north since the backup

**Status:** fixed.

**Found by.** An independent try at breaking the fixes for old disks, on real processes.

**How it showed.** The hub read the north without its own write, and forked its key.

**Cause.** The first form of [answering for whole groups](../../answering-for-whole-groups.md) took from an old root which keepers may read a group.

**Fix.** No partition stops being old until every keeper has been asked, as before.

**Test.** `TestAnOldHubAnswersForNoGroupWhileAPeerMayHaveItsWriteInTheRoot` in internal/testing/acceptance/catchup demands the same refusal.

**An independent try at breaking it.** Another granter widened the peer to every group, and the restored hub was killed while it waited; it refused reads and writes there until that peer was back.

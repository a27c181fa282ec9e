# fake-spreading: a revoked key held the upload slot for over seven minutes

**Status:** fixed.

**How it showed.** It pulled one old operation slowly, while a key with no grant listed that operation back. An honest reader took 7m39s to get 100 operations.

**Cause.** Any link's listing showed that the holder was passing things on. And a turn took 64 KB as well as a second, so a slow holder made its twelve turns
last for minutes.

**Fix.** Only a member's listing counts. Unless the uplink has proved narrow, turns wait at most two seconds in all for their bytes, so two members who collude
keep the slot for about 15 s. Counting turns by time alone was tried, and gave an honest reader on a slow uplink a third of its share.

**Test.** `TestFeigningToPassBacklogOnDoesNotKeepTheUploadSlot` in internal/testing/sim/isolation_test.go. It fails without the fix with "the honest reader took
7m39.1s". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check gave both of the liar's links members' keys. One such pair held the honest reader up for 13.1 s, two for 13.4 s, and four or eight for under a second. A narrow uplink was not tried.
The test fails with both parts of the fix undone, and passes in 13 s with only the test of membership undone.

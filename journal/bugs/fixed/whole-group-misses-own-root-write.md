# whole-group-misses-own-root-write: a restored hub answered for the north without its own delete in the root

**Status:** fixed.

**Found by.** An independent try at breaking the fixes for old disks, on real processes.

**How it showed.** Only an absent member of the south had the hub's revocation, or its delete that cascades. The hub showed the north's rows as they had been before.

**Cause.** The first form of [answering for whole groups](../../answering-for-whole-groups.md) called a group whole while the root was still old.

**Fix.** That part was taken back. A group is answered for only once the root is whole.

**Test.** `TestAnOldHubAnswersForNoGroupWhileAPeerMayHaveItsWriteInTheRoot` in internal/testing/acceptance/catchup.

**Cost.** A restored hub answers nothing while any past peer is away, until its owner's word.

**An independent try at breaking it.** A restored and an emptied hub whose peers could not reach each other, and a lost revocation; no old answer came.

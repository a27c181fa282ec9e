# brief-sync-makes-no-keeper: a phone that only ran `sync` was not waited for

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** A restored hub answered without a write that this phone had.

**Cause.** A peer became a keeper only by an acknowledgement, which a brief link may not carry.

**Fix.** A member's note of progress or statement counts too.

**Test.** `TestACopyWaitsForAPeerThatHasSyncedOnlyBriefly` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** A phone that had only joined before the backup of a killed hub; the restored hub waited for it, got its write, and did not fork.

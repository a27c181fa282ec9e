# unsynced-recruit-locked-out: other groups' devices refuse a live volunteer whose coordinator was retired in the group while it was away

**Status:** open. It is left over from [retired-granter-locks-out](retired-granter-locks-out.md).

**Found by.** A tester who attacked the second fixes to revocations, on real processes.

**How it showed.** A coordinator with no allowance in the root enrolled a volunteer, and was retired with the default cut. The volunteer had not synced its group since. A device of another group, which had the notice, refused it as revoked, against P108 and P129. It is let in once it has synced with a device of its own group.

**Cause.** Only the revocation lists the grants that it keeps. The outsider has just the notice, and the volunteer does not yet have the revocation to show.

**What was tried.** Only reasoned. To believe the grant without the list would let in every puppet that a revoked coordinator's key makes afterwards. The notice would have to carry the list, which changes its format, its bounds, and what a false one can do.

**Test.** `TestBugARecruitWhoLacksItsCoordinatorsRetirementIsRefused` in internal/core/ledger/bug_unsynced_recruit_locked_out_test.go is expected to fail.

# thousand-groups-slow-on-phones: on phones' lines, two members of over a thousand groups who know none of each other's grants take over 30 s to converge

**Status:** open for grants that were made under rules 1, until they are renewed.

**Found by.** An independent check that attacked the fix of [many-groups-slow-on-phones](many-groups-slow-on-phones.md), on real processes. No fix caused it.

**How it showed.** Two members of the same 1,100 groups, enrolled by different coordinators, were linked only to each other at 0.75 Mbit/s. They took 40 s, and P8 promises 30. With 1,000 groups they took 18 s. Nothing is lost.

**Cause.** A link keeps 1,024 operations of credentials (`sharedRoom` in internal/sync/engine/access.go). Beyond that the devices link again, and show their grants again.

**What was tried.** Nothing was built, for lack of time. More room would only move the threshold, and give a liar more to have checked. Keeping a peer's grants from one link to the next might cure it, and would need a bound on what a liar can make a replica keep. That was only reasoned.

**Fix.** [Membership is in the root](../membership-in-the-root.md), and notices are gone. One grant opens the root, and the peer fetches the rest from there. A grant that was made in the root is never shown for the sake of its group. Grants that were made in groups are still as described above.

**Test.** `TestTwoMembersOfOverAThousandGroupsConvergeOnPhonesLines` in internal/testing/sim/manygroups_test.go, with the grants in the root.

**What is still open.** `TestBugGrantsWithinOverAThousandGroupsConvergeLateOnPhonesLines` in internal/testing/sim/bug_grants_in_groups_test.go is expected to fail. After 30 simulated seconds each device holds 1,103 operations of 2,203.

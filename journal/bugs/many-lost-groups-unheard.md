# many-lost-groups-unheard: a device that is revoked in over 64 groups does not hear of them all

**Status:** open for grants that were made under rules 1, until they are renewed.

**Found by.** The work on [many-groups-hear-revocation-late](many-groups-hear-revocation-late.md), in the simulator. It is the same without that fix.

**How it showed.** A volunteer that was revoked in 70 groups had heard of 65 after 12 minutes on one link to a hub, and one of 200 groups had heard of 71. It still takes the rest for its own. The other replicas are right.

**Cause.** `Ledger.LostGroups` looks at 64 of a key's revoked grants, and a link keeps about as many credentials of groups that it does not open. A sender lets a former member read a group up to its revocation only if one of those names it.

**What was tried.** The bound of 64 was lifted as an experiment. All 70 were then heard of within a minute, and all 200 within two, which is still over the promised 30 s. That was not kept: the grants are walked for each link at each change of access, and a granter can make and revoke any number for one key. A sound fix needs an index of revoked grants by key and group, and a list that covers several lost groups, each up to its own revocation. Neither was built.

**Fix.** [Membership is in the root](../membership-in-the-root.md), and notices are gone. A former member reads the root up to its last revocation, and so has them all. Grants that were made in groups are still as described above.

**Test.** `TestADeviceThatIsRevokedInSeventyGroupsHearsOfAll` in internal/testing/sim/manygroups_test.go, with the grants and revocations in the root.

**What is still open.** `TestBugADeviceThatIsRevokedWithinSeventyGroupsDoesNotHearOfAll` in internal/testing/sim/bug_grants_in_groups_test.go is expected to fail. The device hears of 65 revocations of 70.

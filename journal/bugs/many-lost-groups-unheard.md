# many-lost-groups-unheard: a device that is revoked in over 64 groups does not hear of them all

**Status:** open as a delay, for grants that were made under rules 1.

**Found by.** The work on [many-groups-hear-revocation-late](many-groups-hear-revocation-late.md), in the simulator. It is the same without that fix.

**How it showed.** A volunteer that was revoked in 70 groups had heard of 65 after 12 minutes on one link to a hub, and one of 200 groups had heard of 71. It still takes the rest for its own. The other replicas are right.

**Cause.** `Ledger.LostGroups` looks at 64 of a key's revoked grants, and a link keeps about as many credentials of groups that it does not open. A sender lets a former member read a group up to its revocation only if one of those names it.

**What was tried.** The bound of 64 was lifted as an experiment. All 70 were then heard of within a minute, and all 200 within two, which is still over the promised 30 s. That was not kept: the grants are walked for each link at each change of access, and a granter can make and revoke any number for one key. A sound fix needs an index of revoked grants by key and group, and a list that covers several lost groups, each up to its own revocation.

**Fix.** [Membership is in the root](../membership-in-the-root.md), and notices are gone. A former member reads the root up to its last revocation, and so has them all. For grants that were made in groups, the authority now keeps that index, so a sender finds every lost group, at one step for each.

**Test.** `TestADeviceThatIsRevokedInSeventyGroupsHearsOfAll` in internal/testing/sim/manygroups_test.go, with the grants and revocations in the root, and `TestADeviceThatIsRevokedWithinSeventyGroupsHearsOfAll` in lostgroups_test.go.

**What is still open.** Each lost group takes a list of its own, and lists are paced. The device hears of about two groups a second: of 200 within 90 s, and of 600 within 330 s. `TestBugADeviceThatIsRevokedWithinTwoHundredGroupsHearsOfThemLate` is expected to fail. Left to try: the list that covers several groups.

# many-lost-groups-unheard: a device that is revoked in over 64 groups does not hear of them all

**Status:** fixed.

**Found by.** The work on [many-groups-hear-revocation-late](many-groups-hear-revocation-late.md), in the simulator. It is the same without that fix.

**How it showed.** A volunteer that was revoked in 70 groups had heard of 65 after 12 minutes on one link to a hub, and one of 200 groups had heard of 71. It still takes the rest for its own. The other replicas are right.

**Cause.** `Ledger.LostGroups` looks at 64 of a key's revoked grants, and a link keeps about as many credentials of groups that it does not open. A sender lets a former member read a group up to its revocation only if one of those names it.

**What was tried.** The bound of 64 was lifted as an experiment. All 70 were then heard of within a minute, and all 200 within two, which is still over the promised 30 s. That was not kept: the grants are walked for each link at each change of access, and a granter can make and revoke any number for one key. A sound fix needs an index of revoked grants by key and group, and a list that covers several lost groups, each up to its own revocation.

**Fix.** [Membership is in the root](../../membership-in-the-root.md), and notices are gone. A former member reads the root up to its last revocation, and so has them all. For grants that were made in groups, the authority now keeps that index, so a sender finds every lost group, at one step for each.

**Test.** `TestADeviceThatIsRevokedInSeventyGroupsHearsOfAll` in internal/testing/sim/manygroups_test.go, with the grants and revocations in the root, and `TestADeviceThatIsRevokedWithinSeventyGroupsHearsOfAll` in lostgroups_test.go.

**The delay that was left.** Each lost group still took a list of its own, so the device heard of 77 of 200 in 30 s. A reader now names all the groups that a peer withholds in one `Inquiry`.
The sender's view of its log then has an end for each lost group, which the list, the samples and every answer keep to. A list that starts at a wrong guess could skip a group's revocation, so the ends are listed as heads are.
A plain `Follow` could not be given this meaning: a device that is narrowed to several groups would get a list that ends early once it had lost one.

`TestADeviceThatIsRevokedWithinTwoHundredGroupsHearsOfAll` in lostgroups_test.go is the test that was expected to fail, and another has 1,100 groups. The tests in internal/sync/engine/groups_test.go
hold that nothing after a group's revocation is sent or named, and that an earlier build is asked as before.

**Cost.** One message and one feature bit. From an earlier build, a device still hears of about two groups a second.

**An independent try at breaking it.** 8 runs in which a device lost five or all of six groups, under rules 1 and 3, through a second hub, with `--follow`, and with the released program at either end; it heard of each, and no file of its folder had a later row. No crafted Inquiry was sent.

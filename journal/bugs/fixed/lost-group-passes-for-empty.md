# lost-group-passes-for-empty: a new member takes a group that its hub has lost whole for an empty one

**Status:** fixed. It is what the fix of [hub-repair-loses-groups-tail](hub-repair-loses-groups-tail.md) leaves, and no fix caused it.

**Found by.** The author of that fix, by reasoning. An independent check showed it on real processes.

**How it showed.** The damage to a hub's log took all three rows of the south. The hub kept its `reason`, and refused a revocation there. But a new member of the south answered with no rows as synced. Nothing was lost.

**Cause.** A device waits for the rest of a group only if its log holds a part of it (`isPart` in internal/node/fill.go), and the hub had nothing to send.

**What was tried before the fix.** One change was built: `isPart` also counted a group that a provisional source has begun, though the log holds nothing of it. The new member in the test still answered, and why was not traced.
The hub would have to tell a new member that the group is not empty, and after a crash it does not know which groups are.

**Fix.** A hub states what it lacks of each group, even of one of which it holds nothing. The newcomer saves those ids in [the floor](../../the-floor.md), and waits for them or for a whole follower.

**Test.** `TestANewMemberDoesNotTakeAGroupThatItsHubHasLostForEmpty` in internal/testing/acceptance/catchup/parts_test.go. It failed before the fix.

**An independent try at breaking it.** The damaged hub was killed again before the newcomer came, and the newcomer was restarted with only another group's member; it refused reads until the row was back.

# stale-member-ends-hub-repair: a member who is out of date ends a hub's repair of a group

**Status:** open. It is what the fix of [hub-repair-loses-groups-tail](hub-repair-loses-groups-tail.md) leaves, and no fix caused it.

**Found by.** A tester who attacked that fix, on real processes.

**How it showed.** The last 4 KiB of the founder's log went bad, with 43 of the south's 150 rows. It linked to a member of the south who had been off since before all of them, and called its log repaired.
It and a new member answered with 107 rows as synced, and `revoke --keep-all` cancelled the other 43 with no warning.

**Cause.** `noteRefetched` in internal/node/repair.go takes the word of any member whose first download was whole, though the hub knows of lost operations that are still absent.

**What was tried.** No fix was built, for lack of time. A hub cannot wait for every lost operation, since a cancelled one never comes back. It could still refuse a member who has less than it has kept, or warn at a revocation.

**Test.** `TestBugAStaleMemberEndsAHubsRepair` in bug_repair_loses_groups_tail_test.go is expected to fail.

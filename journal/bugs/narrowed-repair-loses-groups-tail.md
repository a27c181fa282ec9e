# narrowed-repair-loses-groups-tail: a run with `--follow` ends a hub's repair of the groups that it leaves out

**Status:** open. It is what the fix of [hub-repair-loses-groups-tail](hub-repair-loses-groups-tail.md) leaves, and no fix caused it.

**Found by.** A tester who attacked that fix, on real processes.

**How it showed.** The last 4 KiB of the founder's log went bad, with 43 of the south's 150 rows. It was served once with `--follow north`, and then as a hub again.
A new member of the south answered with 107 rows as synced, and `revoke --keep-all` then cancelled the other 43 with no warning.

**Cause.** `cutGroups` in internal/node/repair.go names nothing in a narrowed run. So the repair ends, and the record of which groups had lost operations goes with it.

**What was tried.** No fix was built, for lack of time. Such a run could leave the repair open for the groups that it does not follow.

**Test.** `TestBugANarrowedRunEndsTheRepairOfAnotherGroup` in bug_repair_loses_groups_tail_test.go is expected to fail.

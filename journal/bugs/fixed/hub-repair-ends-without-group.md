# hub-repair-ends-without-group: a hub called its log repaired while it lacked much of a group

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** The founder's log was damaged among 200 rows of the south, whose member traded by files. It caught up with a member of the north and logged "the log is repaired", with 75 operations still in `salvage`.
It showed 107 rows with no `reason`, and passed `verify`. A new member of the south answered with those as synced, and `revoke --keep-all` cancelled the other 93 with no warning.

**Cause.** A replica that follows all groups does not wait for those whose members are away. The repair went by that too, even for a group in which salvaged operations still lacked their parents.

**Fix.** The repair does not end while such a group is unsynced. The hub answers as any replica does whose log is damaged, with `"synced": false` and a `reason`. It tells its peers that it has only a part of the group, and counts that as unfetched, so it refuses a revocation there.

**Test.** `TestAHubsRepairDoesNotEndWithoutAGroupThatItHasLost` in hub_repair_test.go fails without the fix with "it answers with".

**Cost.** Availability: the hub stays unsynced and gives no backup, and new members of that group wait, until a member or a file brings the rest, `salvage` is moved away, or it is started with `--accept-old-disk`.
If the damage took only a group's last operations, nothing of it is stranded, and nothing names the group. That was left to [hub-repair-loses-groups-tail](hub-repair-loses-groups-tail.md).

**Attempts to break it.** An independent check ended such a repair with a member, a file, the hub's backup and `--accept-old-disk`, and each worked. With the last 4 KiB of the log spoilt, the whole bug remained: a new member answered 107 of 150 rows as synced, and an unwarned revocation cancelled the rest.

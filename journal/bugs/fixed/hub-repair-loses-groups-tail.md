# hub-repair-loses-groups-tail: a hub called its log repaired while it lacked the last operations of a group

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [hub-repair-ends-without-group](hub-repair-ends-without-group.md), on real processes.

**How it showed.** The founder's last import was 150 rows of the south, which trades by files. The last 4 KiB of its log went bad. It caught up with a member of the north, and showed 107 rows with no `reason`.
A new member of the south answered with those as synced, and `revoke --keep-all` cancelled the other 43 with no warning.

**Cause.** The repair waited only for groups with stranded operations, and the loss of a group's last ones strands nothing.
Two more causes showed while that was being fixed. After a crash no index names what is lost, so the repair went by the log's length, which any new operations restore.
And a new member that had only what the hub had just given it could vouch for the group, which ended the repair.

**Fix.** The cut records the groups of the operations that it cannot salvage, or that it cannot tell them. Until those operations are back, the hub treats these groups, or all, as it does those with stranded operations.
Lost operations that no index names are known by the beginnings of their ids in `ops.times`. Only a peer that has a group whole can vouch for it in a repair.

**Test.** `TestAHubsRepairDoesNotEndWithoutTheLastOperationsOfAGroup` and `TestAHubsRepairDoesNotTakeNewOperationsForLostOnes` in hub_repair_test.go fail without the fix with "it answers with".
The newcomer's vouching is a race, which the independent check's script showed in 6 of 8 runs. No test forces it.

**Cost.** Availability: such a hub stays unsynced and gives no backup, and new members of those groups wait, until the operations are back, members have vouched, `salvage` is moved away, or it is started with `--accept-old-disk`.
After a crash that holds for every group, so one without members keeps the repair open if a lost operation never comes back.
Folder: `salvage.json` has four more fields. If `ops.times` is lost as well as the index, the repair still goes by the log's length.

**Attempts to break it.** Its author ended such a repair with a member, a file and `--accept-old-disk`, also after a kill, a restart and new work in the north.
An independent check lost a group's tail after a stop and after a kill, and revoked with `serve` and without. Each revocation was refused, and a file or an up-to-date member ended the repair. A hub that had lost a group whole refused too, but a new member there answered with no rows as synced ([lost-group-passes-for-empty](lost-group-passes-for-empty.md)). Two ways to lose rows remained, and have been fixed since: [stale-member-ends-hub-repair](stale-member-ends-hub-repair.md) and [narrowed-repair-loses-groups-tail](narrowed-repair-loses-groups-tail.md).

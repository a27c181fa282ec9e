# stale-member-ends-hub-repair: a member who is out of date ends a hub's repair of a group

**Status:** fixed. It was what the fix of [hub-repair-loses-groups-tail](hub-repair-loses-groups-tail.md) left, and no fix caused it.

**Found by.** An independent check that attacked that fix, on real processes.

**How it showed.** The last 4 KiB of the founder's log went bad, with 43 of the south's 150 rows. It linked to a member of the south who had been off since before all of them, and called its log repaired.
It and a new member answered with 107 rows as synced, and `revoke --keep-all` cancelled the other 43 with no warning.

**Cause.** `noteRefetched` in internal/node/repair.go took the word of any member whose first download was whole, though the hub knew of lost operations that were still absent.

**Fix.** No member vouches for a group with lost operations while one that the cut has named by its id is absent.
A cancelled one is on no list, so a hub that has caught up with a member asks its peers for the absent ids.

**Test.** `TestAStaleMemberDoesNotEndAHubsRepair` in hub_repair_test.go fails without the fix. `TestAHubsRepairEndsThoughALostOperationOfAGroupIsCancelled` fails if the hub does not ask.

**Cost.** Availability: if a named operation never comes back, the hub stays unsynced and gives no backup, and treats every group with a loss as unfetched, until it is started with `--accept-old-disk` or `salvage` is moved away.
Where the cut could not name it in full, as after a crash, a member's word still counts: [stale-member-ends-unnamed-repair](stale-member-ends-unnamed-repair.md).

**Attempts to break it.** Its author met a stale member after a stop and after a kill, on real processes. An up-to-date member, a file and `--accept-old-disk` each ended the repair.
An independent check reran the first case, and no row was lost. The status kept its `reason` for over 20 seconds after a file had brought everything back, since a repair's rounds come up to a minute apart.
The cost is real, and new: a hub whose lost tail had only cancelled writes stayed unsynced though every member was linked, and refused an export and the revocation of another group's member. That was so after a kill, and also after a stop if no peer held those writes. It still took writes.

# narrowed-repair-loses-groups-tail: a run with `--follow` ends a hub's repair of the groups that it leaves out

**Status:** fixed. It was what the fix of [hub-repair-loses-groups-tail](hub-repair-loses-groups-tail.md) left, and no fix caused it.

**Found by.** An independent check that attacked that fix, on real processes.

**How it showed.** The last 4 KiB of the founder's log went bad, with 43 of the south's 150 rows. It was served once with `--follow north`, and then as a hub again.
A new member of the south answered with 107 rows as synced, and `revoke --keep-all` then cancelled the other 43 with no warning.

**Cause.** `cutGroups` in internal/node/repair.go named nothing in a narrowed run. So the repair ended, and the record of which groups had lost operations went with it.

**Fix.** A narrowed run of a hub that has not regained what it lost of a group ends the repair only for narrowed runs. It keeps `salvage` and the record of the loss, and the next run that follows all groups takes the repair up again.

**Test.** `TestANarrowedRunDoesNotEndTheRepairOfAnotherGroup` in hub_repair_test.go fails without the fix.

**Cost.** Availability: that next run waits as after the cut, even if it is a command without `serve`. If the record of the loss is unreadable, each narrowed start waits too. Folder: `salvage.json` has one more field.

**Attempts to break it.** Its author ran such a hub narrowed twice, revoked without `serve`, and served it wide beside a stale member, on real processes. The revocation was refused, and an up-to-date member ended the repair.
An independent check did so after a stop and after a kill, and lost no row. The members ended the repair in the next wide run, and so did `--accept-old-disk`. Until then a write without `serve` is refused, which it was not before the fix.

# narrowed-device-lacks-role: `has_role()` denied a grant that the device held in a group that `--follow` left out

**Status:** fixed.

**How it showed.** An observer of every group was also a volunteer of the south. Once it was narrowed to the north, `has_role('volunteer', 'south')` and `has_role('volunteer')` gave 0, though its grant was live.

**Cause.** In a statement, `has_role()` read only `tidewatch_grants`. Since the fix of [unfollowed-grants-show](unfollowed-grants-show.md) that leaves out the groups that are not followed.

**Fix.** The function also looks at the device's own grants in those groups, which the ledger has. The device does not hear of their revocations, so a query whose answer rests on one says `"synced": false`. Otherwise the old bug would be back, of a revoked grant that is called live in an answer that is synced. A grant in a group that the device has dropped, or has never fetched, is one that it does not have: that group reads as empty.

**Test.** `TestANarrowedDeviceHasTheRolesThatItHoldsInOtherGroups` in groups_agree_test.go, which is the first reproduction with a check of `synced`. Without the fix it gets `[[0 0]]`.

**Cost.** On such a device, a live query that calls `has_role()` may run again at every save.

**Attempts to break it.** An independent check only read it, and compared its test with the first reproduction. It found nothing beyond what is said above.

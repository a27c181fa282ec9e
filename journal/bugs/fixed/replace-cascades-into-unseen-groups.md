# replace-cascades-into-unseen-groups: a replacement by one group's coordinator removes another group's rows

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** The root has a row for each device, keyed by its key, and the south has a shift that points at Vera's. The north's coordinator replaces Vera's phone, and the shift is gone on every replica.

**Cause.** The handover changes the key of her row by an ordinary write: see [root-key-change-hides-other-groups](root-key-change-hides-other-groups.md).

**Fix.** That write is now refused, so the row stays with the old key, and that is logged.

**Test.** `TestAHandoverLeavesARowOnWhichAnotherGroupMayRest` in unseen_groups_test.go.

**Cost.** Only an inviter that follows every group hands over such a row.

**Attempts to break it.** An independent check replaced a phone under five pairs of foreign key actions, and through a second table of the root. No row was removed. With `ON DELETE SET NULL ON UPDATE SET NULL` the other group's reference was cleared, as it was before the fix.

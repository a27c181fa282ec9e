# replace-clears-unseen-references: a replacement by one group's coordinator sets another group's references to NULL

**Status:** fixed.

**Found by.** An independent check of the fix of [replace-cascades-into-unseen-groups](replace-cascades-into-unseen-groups.md), on real processes.

**How it showed.** The south's shift points at Vera's row in the root, under `ON DELETE SET NULL ON UPDATE SET NULL`. The north's coordinator replaces her phone, and the shift has NULL on every replica.

**Cause.** That fix let a key change under this one pair of actions, where the fold does what SQLite would. But a handover means the children to follow, and cannot see these.

**Fix.** The exception is gone.

**Test.** `TestAHandoverLeavesARowOnWhichAnotherGroupMayRest` in unseen_groups_test.go.

**Cost.** An app's own change of such a key needs a hub too.

**Attempts to break it.** An independent check reran the case on real processes. A key change by `UPDATE` or by an upsert was refused, while setting the key to itself, and a founder's change, still worked. A `REPLACE INTO` of the row clears the other group's reference, as it does in SQLite.

# outsiders-delete-skips-triggers: a phone's delete in the root removes another group's rows without their triggers

**Status:** fixed.

**Found by.** An independent comparison with SQLite, at d1b82ab3.

**How it showed.** A guard on the south's tasks was passed, and a total stayed wrong.

**Cause.** A device that lacks some groups was refused a delete only if a foreign key there could refuse it.

**Fix.** It is also refused if the cascade, or a `SET NULL`, would fire a trigger of a partitioned table. A trigger that only feeds a full-text index does not count.

**Cost.** With such a trigger, only a device that follows every group can delete the parent.

**Test.** `TestADeleteThatWouldFireTriggersInAnUnseenGroupIsRefused` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** Seven ways to remove the parent, with REPLACE, views and grandparents, under four spellings of triggers; all 28 were refused.

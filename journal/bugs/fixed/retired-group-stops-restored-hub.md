# retired-group-stops-restored-hub: a group with no member left has a restored hub refuse statements on its other groups

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** With every member linked, `DELETE ... WHERE org = 'north'` got `catching_up` until the owner gave `--accept-old-disk`.

**Cause.** The fix of [old-hub-answers-unmarked](old-hub-answers-unmarked.md), which is kept because that bug lost rows. Nobody is left to end the group's being old.

**Fix.** A group stops being old once the root is whole and shows no other member who may read it. A statement that names only whole groups runs in any case: see [answering for whole groups](../../answering-for-whole-groups.md).

**Test.** `TestAGroupWithNoMemberStopsNoneOfARestoredHubsWrites` in internal/testing/acceptance/catchup.

**Cost.** What only a revoked device has of that group is not waited for, as in the root. An emptied hub does not count the group as filled. In a database that began under rules 1 the root may not show every member, so only the second half applies.

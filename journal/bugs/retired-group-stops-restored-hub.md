# retired-group-stops-restored-hub: a group with no member left has a restored hub refuse statements on its other groups

**Status:** open.

**Found by.** An independent try at breaking [the one rule](../one-rule-for-old-disks.md), on real processes.

**How it showed.** With every member linked, `DELETE ... WHERE org = 'north'` got `catching_up` until the owner gave `--accept-old-disk`.

**Cause.** The fix of [old-hub-answers-unmarked](old-hub-answers-unmarked.md), which is kept because that bug lost rows. Nobody is left to end the group's being old.

**What is left to try.** End it once the root is whole and shows no other live member who may follow the group. Let through a statement that is confined to whole groups.

**Test.** `TestBugAGroupWithNoMemberStopsARestoredHubsWritesElsewhere` in internal/testing/acceptance/catchup/bugs_test.go.

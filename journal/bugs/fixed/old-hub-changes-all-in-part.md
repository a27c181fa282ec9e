# old-hub-changes-all-in-part: an UPDATE or DELETE with no WHERE ran on a restored hub that lacked a group

**Status:** fixed.

**Found by.** Switching off 32 fixes for old disks, one at a time, to see that their tests fail. Two tests still passed. A later fix also covered the story of one, which now has an absent member. The other rested on this bug.

**How it showed.** `UPDATE tasks SET shelter = 'hall'` succeeded, and missed the hub's own row in the absent group.

**Cause.** The fix of [old-hub-answers-unmarked](old-hub-answers-unmarked.md) went by the columns that a statement reads, and such a statement reads none.

**Fix.** An update or a delete of a partitioned table counts as a read, in a trigger too.

**Test.** `TestAnOldHubGivesNoUnmarkedAnswerWithoutAGroup` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** 12 statements on an emptied hub that lacked a group, with no WHERE, by trigger, cascade and upsert; the nine that could touch that group were refused, and the other three ran.

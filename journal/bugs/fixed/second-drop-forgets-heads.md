# second-drop-forgets-heads: a second drop forgot the heads that the first had recorded, and a migration cancelled settled rows

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [empty-peer-refetches-dropped-group](empty-peer-refetches-dropped-group.md), on real processes.

**How it showed.** A hub dropped a group, followed it again from a newcomer, and did both again. A stricter policy was then taken, and cancelled rows that it had once held.

**Cause.** The second drop replaced the record.

**Fix.** It keeps the earlier heads that have not come back.

**Test.** The last case of `TestAGroupThatWasLeftOutCountsAsUnfollowedUntilItHasBeenFetched` in drop_test.go, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check dropped the group four times, with kills in between. The stricter policy was refused, and no row was lost.

# resumed-stream-skips-fetched-group: after a restore, a resumed stream lost one group's overwrites

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [restored-replay-lacks-overwrite](restored-replay-lacks-overwrite.md), on real processes. That fix missed this case.

**How it showed.** The lines of two groups came after the last fetched write of either. A reader that resumed between the two never heard of the first group's.

**Cause.** One place served all groups, but a resumed stream looked only at the groups of the writes still to come.

**Fix.** Each group's lines follow its own last fetched write.

**Test.** `TestAStreamThatResumesBetweenTwoFetchedGroupsMissesNoOverwrite`.

**Cost.** None known.

**Attempts to break it.** An independent check restored four devices with random clashes in three groups and the root, and resumed the stream from each of 127 bookmarks. No overwrite was lost.

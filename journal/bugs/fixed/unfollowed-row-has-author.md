# unfollowed-row-has-author: `tidewatch_author()` answers for a row of a group that is not followed

**Status:** fixed.

**How it showed.** A hub was narrowed to the north. An answer that covered only the north gave the author and the time of a task of the south, which should read as empty.

**Cause.** `LastWrite` in internal/store/replica reads the merge state, which still has the rows of such a group. The fix of [unfollowed-grants-show](unfollowed-grants-show.md) missed this reader.

**Fix.** `WriteFinder.Last` finds nothing for a key whose group is not followed, as `conflictingKeys` does. That covers `tidewatch_time()` too.

**Test.** `TestARowOfAGroupThatIsNotFollowedHasNoAuthor` in groups_agree_test.go, which is the first reproduction with one more check. Without the fix that fails with "an answer that covers [north] names the author of a row of the south".

**Cost.** None known.

**Attempts to break it.** An independent check asked a narrowed device about its own row in the group that it had left, about another's with the table's name in capitals, and about a NULL and an unknown group. Each gave NULL, and an unknown table gave a plain error. Nothing broke.

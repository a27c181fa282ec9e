# unfollowed-row-has-author: `tidewatch_author()` answers for a row of a group that is not followed

**Status:** open.

**How it showed.** A hub was narrowed to the north. An answer that covered only the north gave the author and the time of a task of the south, which should read as empty.

**Cause.** `LastWrite` in internal/store/replica reads the merge state, which still has the rows of such a group. The fix of [unfollowed-grants-show](unfollowed-grants-show.md) missed this reader.

**What was tried.** Nothing was built, since it was found too late to test a fix. `LastWrite` could find nothing for a key whose partition is not followed, as `conflictingKeys` does.

**Test.** `TestBugARowOfAGroupThatIsNotFollowedHasAnAuthor` in bug_unfollowed_row_has_author_test.go, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

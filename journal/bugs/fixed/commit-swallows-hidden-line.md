# commit-swallows-hidden-line: `tidewatch sql` drops a write that a lone CR hides in a comment before `COMMIT`

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [comment-hides-commit](comment-hides-commit.md), which caused it.

**How it showed.** The script ended well, without that write.

**Cause.** The replica refuses such comments, but a `COMMIT` never reaches it.

**Fix.** The shell makes the same test of every statement.

**Cost.** None.

**Test.** `TestNoCommentHidesAWriteBeforeACommit` in internal/cli.

# comment-hides-commit: `tidewatch sql` refuses a `BEGIN` or a `COMMIT` that has a comment

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** `BEGIN /* x */;` and a last `COMMIT -- done` were refused, with messages about other things. Nothing was saved.

**Cause.** The shell matched the statement's text.

**Fix.** It matches the statement's words.

**Cost.** None.

**Test.** internal/cli/testdata/dump.txtar.

**An independent try at breaking it.** Seven scripts with comments, savepoints and quoted words; a line that a lone CR hides beside BEGIN or COMMIT was no longer refused (commit-swallows-hidden-line).

# using-join-not-respelt: after two founders add one column, a view that joins by its name compares the other's, or fails

**Status:** open.

**How it showed.** Each added `one.line`, and a view of `one NATURAL JOIN log`. Both views then joined by the column that kept the name. With `USING (line)`, one view failed with "cannot join using column".

**Cause.** Such a join needs one name in both tables, and one of the columns now has a suffix.

**What was tried.** [respelling-ignores-scope](respelling-ignores-scope.md) mends the names in a text, and sees that `USING` fails and does not compare another column. The join itself would have to be rewritten with `ON`, which changes what `*` gives. That was not built. Replacing the view mends it.

**Test.** `TestBugAJoinByColumnNameLosesItsColumnInAMerge` in bug_using_join_not_respelt_test.go is expected to fail.

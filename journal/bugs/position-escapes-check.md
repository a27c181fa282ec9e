# position-escapes-check: a new text can take another column by position after a concurrent change, if it does not depend on the count of columns

**Status:** open.

**Found by.** The author of the fixes of [reordered-view-swaps-new-view](reordered-view-swaps-new-view.md) and [dropped-column-shifts-values](dropped-column-shifts-values.md). They left it, and did not cause it.

**How it showed.** One founder creates `v AS SELECT * FROM base ORDER BY 1 LIMIT 1`, while another changes `base` from `SELECT a, b` to `SELECT b, a, id`. After the merge `v` sorts by `b`, with no error. A trigger that runs `INSERT INTO spares SELECT * FROM twins` likewise shifts its values if a different column is dropped from each table. SQLite does the same if the changes are made in turn.

**Cause.** The trial of an edited view has each side's own order only if the view has the same columns as before. That of a dropped column asks only whether the text depends on a count of columns, and here both tables lose one.

**What was tried.** Only reasoned. Giving every edited view its own order, or trying each table by itself, would catch these. It would also fail sound texts after far commoner changes: a column that is put into the middle of a view, and one that is dropped from both a table and its archive.

**Test.** `TestBugANewViewSortsByTheColumnThatItsAuthorNumbered` in bug_position_escapes_check_test.go, which is expected to fail.

# wrapped-join-misses-rename: a view with a join by name failed after its author renamed another column

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** Two founders each added `t.m`. One made a view with `JOIN log USING (m)`, and renamed a column that the view does not name. After the merge the view failed.

**Cause.** The merge puts such a table in a subquery that lists its columns. The rename's author had not seen that list, so it kept the old name.

**Fix.** A rename or a drop of a column has each text that lists it so respelt afresh (`relist` in internal/core/schema/original.go).

**Test.** `TestAJoinByNameOutlivesChangesToOtherColumns` in renames_test.go.

**Cost.** None.

**Attempts to break it.** An independent check renamed, added and dropped columns after the merge. The fix has caused [relist-forgets-renames](relist-forgets-renames.md), and does not cover [wrapped-star-misses-column](wrapped-star-misses-column.md). Renaming a column that the text reads through the subquery is refused with an error, as it was before.

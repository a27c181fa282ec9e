# wrapped-star-misses-column: a respelt view that selects `*` from a join by name lacked a column that was added later

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. It is older than the fix of [wrapped-join-misses-rename](wrapped-join-misses-rename.md), and comes with the subquery of [using-join-not-respelt](using-join-not-respelt.md).

**How it showed.** Two founders each added `t.m`, and one made `v AS SELECT * FROM t JOIN log USING (m)`. After the merge and `ALTER TABLE t ADD z`, the view had no `z` if its author's `m` had the suffix. It gained `z` when another column was renamed. With no clash it has `z` at once.

**Cause.** The merge puts the table in a subquery that lists its columns. The list was renewed by respelling the whole text afresh, and only after a rename or a drop.

**Fix.** A comment marks the subquery, and its list is renewed in place from the table's present columns, after any change and at the end of each merge (`relist` in internal/core/schema/join.go).

**Test.** `TestAJoinByNameFollowsLaterChangesToItsTable` in renames_test.go.

**Cost.** The comment shows in the text.

**Attempts to break it.** A search of 3,000 random histories found that a third concurrent column with the joined name could make a sound text fail its check. That is mended, and `TestAJoinByNameOutlivesAThirdColumnWithThatName` in internal/store/sandbox holds it.

# wrapped-star-misses-column: a respelt view that selects `*` from a join by name lacks a column that is added later

**Status:** open.

**Found by.** A tester who attacked the fixes to schema changes, on real processes. It is older than the fix of [wrapped-join-misses-rename](wrapped-join-misses-rename.md), and comes with the subquery of [using-join-not-respelt](using-join-not-respelt.md).

**How it showed.** Two founders each added `t.m`, and one made `v AS SELECT * FROM t JOIN log USING (m)`. After the merge and `ALTER TABLE t ADD z`, the view had no `z` if its author's `m` had the suffix. It gained `z` when another column was renamed. With no clash it has `z` at once.

**Cause.** The merge puts the table in a subquery that lists its columns (`wrapSource` in internal/core/schema/join.go). A rename or a drop renews the list, and an addition does not.

**What was tried.** Only reasoned. An addition could call `relist` too, but would then bring on [relist-forgets-renames](relist-forgets-renames.md).

**Test.** `TestBugAJoinByNameLacksAColumnThatIsAddedLater` in bug_wrapped_star_misses_column_test.go.

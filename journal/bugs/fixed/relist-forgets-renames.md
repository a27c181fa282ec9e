# relist-forgets-renames: renaming a column undid the earlier renames in a text with a join by name

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. The fix of [wrapped-join-misses-rename](wrapped-join-misses-rename.md) caused it: the build before that passes.

**How it showed.** Two founders each added `t.m`, and one made a trigger that reads `t JOIN log USING (m)`. After the merge `log` was renamed, and the trigger worked. Then a column of `t` that it does not name was renamed. That was accepted, and the trigger refused every insert with "could not be respelt". A view fails likewise, and dropping such a column is refused.

**Cause.** `relist` started again from the last original. A rename whose author saw the respelt text added no original, so its edit was lost.

**Fix.** `relist` changes nothing but the list: see [wrapped-star-misses-column](wrapped-star-misses-column.md).

**Test.** `TestRenamingAColumnKeepsEarlierRenamesInAJoinByName` in renames_test.go.

**Cost.** None.

**Attempts to break it.** An independent check ran 93 random histories of three founders on real processes, with renames, drops, clashes and joins by name. No later change of a table made a sound view fail its check.

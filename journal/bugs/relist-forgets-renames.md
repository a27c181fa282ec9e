# relist-forgets-renames: renaming a column undoes the earlier renames in a text with a join by name

**Status:** open.

**Found by.** A tester who attacked the fixes to schema changes, on real processes. The fix of [wrapped-join-misses-rename](wrapped-join-misses-rename.md) caused it: the build before that passes.

**How it showed.** Two founders each added `t.m`, and one made a trigger that reads `t JOIN log USING (m)`. After the merge `log` was renamed, and the trigger worked. Then a column of `t` that it does not name was renamed. That was accepted, and the trigger refused every insert with "could not be respelt". A view fails likewise, and dropping such a column is refused.

**Cause.** `relist` in internal/core/schema/original.go starts again from the last original. A rename whose author saw the respelt text adds no original, so its edit is lost.

**What was tried.** Only reasoned. `relist` could leave a text alone if the rename's author saw the subquery, since SQLite has then listed its places.

**Test.** `TestBugRenamingAColumnUndoesEarlierRenamesInAJoinByName` in bug_relist_forgets_renames_test.go.

# misfit-parent-freezes-schema: after two concurrent CREATE TABLEs, no schema change was ever valid again

**Status:** fixed.

**How it showed.** One founder made a table with an INTEGER key pointing at a table that did not exist yet. Another made that table, with a TEXT key. Every
later change was refused with "x is INTEGER, unlike p.x", even `DROP TABLE` of either.

**Cause.** Each text begins by binding the pending keys whose parents exist, and a misfit refused the text.

**Fix.** A text is refused only if it declares the key, or creates or renames the parent. Otherwise a misfit stays pending, so the founders can drop or rename
either table.

**Test.** `TestAConcurrentParentThatDoesNotFitLeavesTheSchemaOpenToChange` in fold_test.go. It fails without the fix with "unlike parent.id".

**Cost.** Validity has changed.

**Attempts to break it.** An independent check only read it, and ran its test. By that reading a refused binding changes nothing, and the
outcome depends only on the version's past. A key that stays pending cannot be named in `DROP FOREIGN KEY`, so its column or one of the tables has to go or be
renamed. Two parents that both fit are [two-parents-split](two-parents-split.md).

# undo-runs-with-null-argument: after a procedure gained a parameter, an `UNDO` gave nothing back and was recorded as undone

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** The fuel stayed taken.

**Cause.** The `UNDO`'s trigger did not check its arguments, and an undoing of a dropped procedure was passed over.

**Fix.** Both are recorded as `kept`, with the reason. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestAnUndoThatCannotRunIsRecordedAsKept`.

**Cost.** A stored schema gains the check at its next migration.

# rename-to-begin-spoils-trigger: renaming a column to `begin` spoilt a trigger's text

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** `ALTER TABLE t RENAME a TO begin` turned `WHEN new.a > new.b` into `WHEN new.begin > begin.begin`, and the table refused inserts.

**Cause.** The parser took the name in `new.begin` for the start of the trigger's body, so the rename listed the wrong tokens. The fix of [rename-doubles-triggers](rename-doubles-triggers.md) brought this.

**Fix.** A word that follows a dot is a name, and ends no clause (internal/core/schema/parser.go).

**Test.** `TestAColumnThatATriggerTestsMayBeCalledBegin` in renames_test.go.

**Cost.** It changes the grammar: such a trigger was invalid, and is now valid.

**Attempts to break it.** An independent check renamed a column that a trigger's `UPDATE OF`, `WHEN` and body name to each of 21 keywords and special names, and then renamed its neighbour. The trigger held. One name, `raise`, was refused with a syntax error.

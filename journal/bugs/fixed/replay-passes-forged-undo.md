# replay-passes-forged-undo: `verify --decisions` passed a stolen decider's forged `UNDO`

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** A task was freed, and stock made from nothing.

**Cause.** Undoings were compared only by their effects.

**Fix.** The audit halts at an undoing that follows no matching confirmation, so no witness signs for it. The replay also names one whose call was live in its past. The gate now refuses the SQL of the first reproduction, so the test signs the same rows as a thief's own program would. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestAReplayNamesAForgedUndoing`.

**Cost.** None.

# csv-update-overrules-triggers-clause: an import that updates overrules a trigger's own `OR IGNORE`

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [csv-update-keyless-line-wipes-row](csv-update-keyless-line-wipes-row.md).

**How it showed.** A good file was refused, in a table with an `ON CONFLICT` clause and such a trigger (P165). Nothing was lost.

**Cause.** The fix of [csv-update-swap-wipes-row](csv-update-swap-wipes-row.md) said `OR ABORT`, and in SQLite an outer clause replaces those in triggers.

**Fix.** The statements have no clause. The sandbox fails one that itself deletes a row, or whose condition held though it changed nothing.

**Rejected.** An upsert also hands `ABORT` down to triggers. A query for each clash cannot know the values of computed defaults.

**Cost.** In a table with such a clause, a line that a trigger passes over with `RAISE(IGNORE)` is refused too, where it was counted as unchanged.

**Test.** `TestAnUpdateLeavesATriggerItsOwnClause` in internal/transfer. `TestNoLineSilentlyTakesThePlaceOfARowOfTheFile` is unchanged.

**An independent try at breaking it.** Eleven tables with conflict clauses, triggers or a full-text index; a trigger that fills a UNIQUE ON CONFLICT REPLACE column now deleted a row of the file (csv-update-trigger-wipes-row).

# csv-update-trigger-wipes-row: an import that updates deletes a row, if a trigger fills the column that clashes

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [csv-update-overrules-triggers-clause](csv-update-overrules-triggers-clause.md), which caused it.

**How it showed.** A trigger filled a slug that was `UNIQUE ON CONFLICT REPLACE`, and a new line took an old row's place (P165).

**Cause.** Only a removal by the import's own statement was refused.

**Fix.** This was the fourth bug here, so it has one rule: in an update, the table's own clause displaces none of its rows, whichever statement sets it off.

**Cost.** In a table with such a clause, a trigger's own `OR REPLACE` of that table's rows is refused too.

**Test.** `TestAnUpdateDisplacesNoRowThroughATrigger` in internal/transfer.

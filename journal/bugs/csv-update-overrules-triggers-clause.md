# csv-update-overrules-triggers-clause: an import that updates overrules a trigger's own `OR IGNORE`

**Status:** open.

**Found by.** An independent try at breaking the fix of [csv-update-keyless-line-wipes-row](csv-update-keyless-line-wipes-row.md).

**How it showed.** A good file was refused, in a table with an `ON CONFLICT` clause and such a trigger (P165). Nothing is lost.

**Cause.** The fix of [csv-update-swap-wipes-row](csv-update-swap-wipes-row.md) says `OR ABORT`, and in SQLite an outer clause replaces those in triggers.

**Fix.** None has been built. Left to try: look for each clash by a query.

**Cost.** None.

**Test.** `TestBugAnUpdateOverrulesATriggersClause` in internal/transfer is expected to fail.

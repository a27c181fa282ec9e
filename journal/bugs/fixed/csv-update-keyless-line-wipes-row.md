# csv-update-keyless-line-wipes-row: a line with no key wipes a row in an import that updates

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [csv-update-swap-wipes-row](csv-update-swap-wipes-row.md).

**How it showed.** Under `UNIQUE ON CONFLICT REPLACE`, a new line deleted the row that had its value (P165).

**Cause.** Only lines with a key overruled the table's clause.

**Fix.** Every statement of an update does.

**Cost.** None.

**Test.** `TestNoLineSilentlyTakesThePlaceOfARowOfTheFile` in internal/transfer.

**An independent try at breaking it.** A clash through a column's default was refused. So, newly, was a good line whose trigger has its own OR IGNORE (csv-update-overrules-triggers-clause).

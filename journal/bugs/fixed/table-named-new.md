# table-named-new: a table named old or new with a full-text index refused writes, or restarted the replica for ever

**Status:** fixed.

**How it showed.** After the table was renamed, local writes failed with "constraint failed", and so did the fold of another device's.

**Cause.** In the triggers that keep the index, `new.id` named the table of that name, and not the trigger's row.

**Fix.** The triggers read their row in a subquery that has no table.

**Test.** `TestAFullTextIndexAndItsTableMayBeCalledOldOrNew` in fold_test.go. It fails without the fix with "constraint failed" and "the replica has stopped".
The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran 2,400 further seeds of the search of full contents, and 200 more with speculations and past
views added, which all passed. Of eight tables named after SQLite's own modules and pragmas, two could not be used: [table-named-pragma](table-named-pragma.md).

# aliased-rowid-falls-to-outer-query: an alias hid a missing `rowid` from its check

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [missing-rowid-falls-to-outer-query](missing-rowid-falls-to-outer-query.md), on real processes.

**How it showed.** `DELETE FROM users WHERE rowid IN (SELECT rowid AS rowid FROM msgs …)` deleted every user. So did one alias for both tables, and a table that was named by a string. The check also refused sound uses of a column called `oid`.

**Cause.** It resolved names by reading the text.

**Fix.** The statement is compiled against the outline, an empty database whose tables have the rowids that the app declared, and SQLite says which of those it reads.

**Test.** `TestAMissingRowIDDoesNotFallToAnOuterQuery`.

**Cost.** The outline lacks the system's tables. A statement that uses one of those, and a table with no rowid, must qualify any `rowid` or `oid` in parentheses.

**Attempts to break it.** An independent check compared about 50 statements with SQLite, with quoted names, views, triggers, and tables made in the same transaction. Two still answer otherwise, as they did before: one with a qualified `t.rowid`, one alias for both tables and a table of the system's, and one whose `WHERE` names a result column that is called `oid`. See [system-table-hides-missing-rowid](system-table-hides-missing-rowid.md), whose fix also ends the cost above.

# aliased-rowid-falls-to-outer-query: an alias hid a missing `rowid` from its check

**Status:** fixed.

**Found by.** A tester who attacked the fix of [missing-rowid-falls-to-outer-query](missing-rowid-falls-to-outer-query.md), on real processes.

**How it showed.** `DELETE FROM users WHERE rowid IN (SELECT rowid AS rowid FROM msgs …)` deleted every user. So did one alias for both tables, and a table that was named by a string. The check also refused sound uses of a column called `oid`.

**Cause.** It resolved names by reading the text.

**Fix.** The statement is compiled against the outline, an empty database whose tables have the rowids that the app declared, and SQLite says which of those it reads.

**Test.** `TestAMissingRowIDDoesNotFallToAnOuterQuery`.

**Cost.** The outline lacks the system's tables. A statement that uses one of those, and a table with no rowid, must qualify any `rowid` or `oid` in parentheses.

**Attempts to break it.** None yet.

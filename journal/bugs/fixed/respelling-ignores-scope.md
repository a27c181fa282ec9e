# respelling-ignores-scope: after two founders added one column, a view could silently read the wrong one, and a trigger could refuse every write

**Status:** fixed.

**How it showed.** Two founders who were apart each added `one.line`, and the table `log` had a `line` too. One founder's `SELECT (SELECT line FROM log) FROM one` then gave the line of `one`. A view over `SELECT * FROM one` gave the other founder's column. A trigger with `INSERT INTO log (line)` failed every insert.

**Cause.** The respelling changed every column with that name, whichever table it was of, and did not look through views. docs/schema.md had been changed to allow the failure.

**Fix.** It follows the scopes of the text: tables, aliases, subqueries, `WITH`, views, full-text indexes, `new`, `old` and `excluded` (internal/core/schema/scope.go). Only a name that leads to the column with the suffix is changed.

**Test.** `TestRespellingFollowsTheScopeOfEachName` in respelling_test.go. 14 of its 17 cases fail without the fix, five with wrong rows. 200,000 random strings of keywords did not make the new code panic.

**Cost.** Compiling a view or a trigger that names a view looks at every table's columns. Joins by a column's name were still wrong: see [using-join-not-respelt](using-join-not-respelt.md).

**Attempts to break it.** An independent check compared over a hundred views and 27 triggers before and after a merge. `FILTER (WHERE line ...)`, `DISTINCT(line)` in a subquery, a `WITH` that shadows a name and some aliases silently read the wrong column, and a compound query's `ORDER BY` failed. See [respelling-misses-filter](respelling-misses-filter.md).

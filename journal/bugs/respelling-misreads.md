# respelling-misreads: after two founders used one name, a trigger can cease to fire, and a view can read the other's table

**Status:** open.

**How it showed.** Two founders who were apart each added a column `end`, and a trigger that had both that column and a `CASE ... END`. After the merge, one of
the triggers did not fire, and the write gave no error. And if each made a view first, and its table in a later change, both views read one table.

**Cause.** The fix of [view-reads-twin-table](view-reads-twin-table.md) works on tokens. It takes the keyword for the column, SQLite cannot read the result, and
a trigger that it cannot read is left out. A name that meant nothing when the view was made is not remembered.

**What was tried.** Three other cases were mended. These two were only reasoned about. To leave a bare keyword alone would read the other founder's column
wherever it is a name, so the first needs a parser of SQLite's statements. The second needs a version that creates a name to respell the older views that use
it.

**Test.** `TestBugRespeltTriggerDoesNotFire` and `TestBugViewBeforeItsTableReadsTheTwin` in bug_respelling_misreads_test.go are expected to fail.

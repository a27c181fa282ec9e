# respelling-misreads: after two founders used one name, a trigger could cease to fire, and a view could read the other's table

**Status:** fixed.

**How it showed.** Two founders who were apart each added a column `end`, and a trigger that had both that column and a `CASE ... END`. After the merge, one of
the triggers did not fire, and the write gave no error. And if each made a view first, and its table in a later change, both views read one table.

**Cause.** The fix of [view-reads-twin-table](view-reads-twin-table.md) took every word that matched for the column, so SQLite could not read the result, and
did without the trigger. A name that meant nothing when the view was made was not remembered.

**Fix.** SQLite takes a keyword for a name only where the keyword could not stand. The respelling now makes that choice too, from whether an operand can begin there, and leaves the names of functions and collations alone (internal/core/schema/keyword.go).
And a change that gives a meaning to a name in an older view or trigger respells that as well. If two founders each do so for a view that both had, it reads the thing that keeps the name.

**Test.** `TestARespeltTriggerKeepsItsKeywords` and `TestAViewKeepsWhatALaterChangeGivesItsNames` in respelling_test.go. Their cases "end" and "a table" are the first reproductions. Without the fix one trigger writes nothing, and both views give the same row.

**Cost.** Compiling a schema change reads the text of every view and trigger twice.

**Attempts to break it.** An independent check ran views and triggers in which the name also means another table's column, an alias, or a view's column. Several read the wrong column in silence: see [respelling-ignores-scope](respelling-ignores-scope.md) and [using-join-not-respelt](using-join-not-respelt.md). The choice of keywords held.

# view-reads-twin-table: after two founders made tables of one name, the views of both read one of them

**Status:** fixed.

**How it showed.** Two founders who were apart each made a table `t` and a view on it. One table showed under a suffix, and its view gave the other table's
rows. Triggers, and two columns or views of one name, had the same fault.

**Cause.** Views and triggers are kept as text, and SQLite looked their names up in the merged schema.

**Fix.** A view or a trigger remembers which tables, views and columns its names meant. If the merge has given one of those another name, and its old one to
something else, the text is respelt (internal/core/schema/namesake.go). That works on tokens, without parsing.

**Test.** `TestViewsAndTriggersKeepTheirOwnWhenTwoThingsHaveOneName` in respelling_test.go, and the outside check's story "a view keeps its table when two tables
have one name". Without the fix, both views give the same rows.

**Cost.** A text that uses such a name for two things may fail until it is replaced.

**Attempts to break it.** An independent check got the other founder's rows through a full-text index with a shared name, a view that is
declared further down the same text, and a table's name in single quotes. That check mended those three, which nobody has attacked since.
`TestAViewKeepsItsOwnHoweverItNamesIt` in respelling_test.go fails without that in each case. Two more cases were mended later:
[respelling-misreads](respelling-misreads.md).

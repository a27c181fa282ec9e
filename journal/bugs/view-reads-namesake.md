# view-reads-namesake: after two founders make tables of one name, the views of both read one of them

**Status:** open.

**How it showed.** Two founders who were apart each made a table `t` and a view on it. One table shows under a suffix, and its view gives the other table's
rows. By reading, the same goes for a trigger's body, and for two columns of one name. All replicas agree, and replacing the view cures it.

**Cause.** Views and triggers are kept as text, and SQLite looks their names up in the merged schema.

**What was tried.** Only reasoned about. The merge cannot rewrite the text, since without parsing SQL it cannot tell a table's name from a column's or an alias,
and SQLite's own rewriting is not available to a package that does no I/O.

**Test.** `TestBugViewReadsNamesake` in bug_view_reads_namesake_test.go is expected to fail.

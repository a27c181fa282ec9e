# using-join-not-respelt: after two founders add one column, a view that joins by its name compares the other's, or fails

**Status:** fixed.

**How it showed.** Each added `one.line`, and a view of `one NATURAL JOIN log`. Both views then joined by the column that kept the name. With `USING (line)`, one view failed with "cannot join using column".

**Cause.** Such a join needs one name in both tables, and one of the columns now has a suffix.

**Fix.** The merge puts the table, view or subquery in a subquery that gives the column its old name, and leaves the join as it was written (internal/core/schema/join.go). So outer joins keep their meaning. A text with `NATURAL` counts as naming every column of its tables.

**Test.** `TestAJoinByNameKeepsItsColumnInAMerge` in respelling_test.go. Its first two cases are the reproduction, which fails without the fix.

**Cost.** The subquery lists the columns that a table has at the merge. The view must be replaced to see a later column or the `rowid` of that table, or to do without a column. Around a view or a subquery it gives the joined column first, which changes the order of `*`; if both sides of a `NATURAL` join are of that kind and pass on both founders' columns, the other founder's are compared too. These limits were reasoned about, and have no test.

**Attempts to break it.** An independent check compared two dozen such joins before and after a merge, and outer joins and self-joins held, as did the agreement of replicas in 36 random histories. `*` over a subquery gained a column, `USING ('line')` compared the other's, and `rowid`, `main.one.id`, `NOT INDEXED` and `UPDATE ... FROM` failed. See [respelling-misses-filter](respelling-misses-filter.md).

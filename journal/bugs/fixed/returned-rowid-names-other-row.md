# returned-rowid-names-other-row: the rowid that an insert returned named another row

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** In a table with a text key and a full-text index, one transaction inserted three rows with `RETURNING rowid`. A `DELETE` by the first of those removed another row. `SET rowid = 88` was answered as done, and dropped.

**Cause.** That rowid is in no operation. The transaction numbered the rows in the order of its statements, and the fold numbered them afresh in the order of their keys.

**Fix.** A write that sets or returns it is refused, and so is a query that selects it once its transaction has written the table. It still joins the table to its index. A rebuild of the tables still renumbers the rows, as SQLite's `VACUUM` may, and schema.md says so.

**Test.** `TestNoClientIsGivenARowIDThatChangesWhenItIsSaved`.

**Cost.** Those statements are refused.

**Attempts to break it.** An independent check still got the unsaved rowid from an expression such as `max(rowid)`, and had it saved in another table by `INSERT … SELECT` and by a trigger's `new.rowid`, where it then named another row. Joins to the index and the usual triggers for it still work. A `RETURNING` that names another table's column `oid` is refused needlessly. See [stored-rowid-names-other-row](stored-rowid-names-other-row.md).

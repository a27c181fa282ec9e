# stored-rowid-names-other-row: a rowid that a transaction stored, or computed with, named another row once it was saved

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [returned-rowid-names-other-row](returned-rowid-names-other-row.md), on real processes. That fix had left it.

**How it showed.** In a table with a text key and a full-text index, one transaction inserted `z` and then `a`. A trigger saved `new.rowid` in another table, and after the commit each number named the other row. So it was with `INSERT … SELECT rowid`, and with the answer of `SELECT max(rowid)`.

**Cause.** The rows are numbered afresh when they are saved. The check saw only a query's result that was nothing but the rowid, and the words of a `RETURNING`.

**Fix.** SQLite says whether a statement reads such a rowid, and in which trigger. If it does, the rowid may stand only in clauses that pick or order rows (`planRowIDs` in internal/store/sandbox/rowid.go). Otherwise the statement is refused if it, or its transaction, writes that table. A view, a `WITH` or a subquery in `FROM` may still select the rowid as a whole column, for a join, and its alias is followed. The separate check of `RETURNING` has gone, and with it the needless refusals of another table's `oid` and of an alias.

**Test.** `TestAnUnsavedRowIDIsNeitherStoredNorComputedWith` in sqlite_test.go.

**Cost.** A trigger that stores this rowid refuses its table's writes, until it is made to store the key. The check goes by words, so once the table is written it also refuses a result that only tests the rowid, or that has the name of the rowid or its alias in a query that joins by it. A rowid that was saved earlier can still be stored, and means nothing on another device, as docs/schema.md says.

**Attempts to break it.** An independent check ran 35 statements beside the usual triggers of an index. Plain joins, upserts and the removal of duplicates work. The fix caused [rowid-join-refused](rowid-join-refused.md), and left [unsaved-rowid-gets-out](unsaved-rowid-gets-out.md).

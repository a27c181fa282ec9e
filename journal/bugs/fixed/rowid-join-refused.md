# rowid-join-refused: a write that only joins or picks rows by a full-text index's rowid can be refused

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [stored-rowid-names-other-row](stored-rowid-names-other-row.md), on real processes. That fix caused it.

**How it showed.** `posts` has a text key and a full-text index. `WITH h(id) AS (SELECT rowid FROM search('x')) DELETE FROM posts WHERE rowid IN h` is refused, though docs/schema.md allows it.
So it is if `h` is a `UNION`, or gives the alias without `AS`. The view `SELECT p.* FROM (SELECT rowid, rank FROM search('x')) f JOIN posts p ON p.rowid = f.rowid` cannot be used by a write to `posts`,
so a trigger on `posts` that reads it refuses every write that fires it. The error is clear, and nothing is lost. It helps to name the columns, or to select the rowid within the `WHERE`.

**Cause.** `usesRowIDAsValue` in internal/store/sandbox/rowid.go goes by words. A rowid that a view, a `WITH` or a subquery selects counts as given out if the statement or any of its views has a compound, a list of column names or, in a write, a `*`.

**What was tried.** A `DELETE` from a table with no `RETURNING` stores and gives nothing, so it is now allowed (`TestADeleteMayPickRowsByTheRowIDOfAnIndex`). The same `WITH` before an `UPDATE` is still refused, and so is the view.
For the view, a build did not count a qualified `*` as taking columns by position. The view then worked, but `INSERT INTO marks SELECT f.* FROM (SELECT rowid FROM posts) f` stored unsaved rowids, so it was not kept.
A sound fix has to follow each column through the query, which would also mend [unsaved-rowid-gets-out](unsaved-rowid-gets-out.md). That was not built.

**Fix.** The refusal is deleted, since a rowid no longer changes when it is saved. See [local-rowids.md](../../local-rowids.md).

**Test.** `TestAWriteMayPickRowsByTheRowIDOfAnIndex` in internal/testing/acceptance/schemas/rowid_test.go.

**An independent try at breaking it.** UPDATE FROM and a materialized union over the index's rowids, on rows of the same transaction; the right rows changed on both replicas.

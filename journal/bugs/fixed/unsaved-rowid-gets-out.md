# unsaved-rowid-gets-out: some unusual queries still give a rowid that names another row once it is saved

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [stored-rowid-names-other-row](stored-rowid-names-other-row.md), on real processes. That fix left it, and did not cause it.

**How it showed.** A transaction inserts `z` and then `a` into a table with a text key and a full-text index. It then gets their rowids from the index's own table `search_content`,
from the arguments of `generate_series`, from the `*` of a scalar subquery within an expression, or from the `*` of a `FULL JOIN … USING (rowid)`. After the commit each number names the other row. An insert can store those of `generate_series` too.

**Cause.** The check in internal/store/sandbox/rowid.go does not know the index's own tables, and did not know `generate_series`. In a query it leaves a `*` to SQLite's record of a result's origin, which an expression lacks.

**What was tried.** The arguments of `generate_series` now count as values, which closes that way (`TestASeriesGivesNoUnsavedRowID`). Two more changes were built and not kept.
One refused a result whose origin is `search_content`, but `SELECT id + 0 FROM search_content` has no origin, and still gave the numbers.
The other counted a bare `*` in a query as it does in a write. That stopped the scalar subquery and the `FULL JOIN`, but also refused the sound `WITH h AS (SELECT rowid FROM search('z')) SELECT * FROM posts WHERE rowid IN h`, which widens [rowid-join-refused](rowid-join-refused.md).
The attempt found another way, which was there before: a `DELETE` from a view that selects the rowid is not refused, though its `INSTEAD OF` trigger stores that column of `old`.

**Fix.** Rows were numbered twice, by the writer and again by the fold. The writer now hands its numbers to the fold, so no rowid changes when it is saved, and the analysis of statements is deleted. See [local-rowids.md](../../local-rowids.md).

**Test.** `TestARowIDStaysTheSameWhenItIsSaved` and `TestAStoredRowIDNamesTheRowThatItsTransactionMeant` in internal/testing/acceptance/schemas/rowid_test.go. The earlier tests asked for a refusal. These run the same queries, and ask for the same answer before and after the commit.

**An independent try at breaking it.** A transaction with a rolled-back savepoint, REPLACE, a change of key and keys entered again; every rowid was the same after the commit.

# unsaved-rowid-gets-out: some unusual queries still give a rowid that names another row once it is saved

**Status:** open.

**Found by.** A tester who attacked the fix of [stored-rowid-names-other-row](stored-rowid-names-other-row.md), on real processes. That fix left it, and did not cause it.

**How it showed.** A transaction inserts `z` and then `a` into a table with a text key and a full-text index. It then gets their rowids from the index's own table `search_content`,
from the arguments of `generate_series`, from the `*` of a scalar subquery within an expression, or from the `*` of a `FULL JOIN … USING (rowid)`. After the commit each number names the other row. An insert can store those of `generate_series` too.

**Cause.** The check in internal/store/sandbox/rowid.go does not know the index's own tables, or any table-valued function but those of JSON. In a query it leaves a `*` to SQLite's record of a result's origin, which an expression lacks.

**What was tried.** Nothing was built. Refusing more by words would widen [rowid-join-refused](rowid-join-refused.md).

**Test.** `TestBugNoQueryGivesARowIDThatChangesWhenItIsSaved` in bug_local_rowid_test.go, which is expected to fail.

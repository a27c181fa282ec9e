# system-table-hides-missing-rowid: a missing `rowid` still meant something else beside a system table, or an alias

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [aliased-rowid-falls-to-outer-query](aliased-rowid-falls-to-outer-query.md), on real processes. That fix had left it.

**How it showed.** `msgs` has a text key, and so no rowid. In a statement that also read `tidewatch_grants`, `t.rowid` in a subquery of `msgs t` meant that of an outer `users t`. `SELECT user AS oid FROM msgs WHERE oid = 2` filtered by the alias, where SQLite filters by the rowid. A real column called `oid` was refused beside a system table.

**Cause.** The outline lacks the system's tables, so SQLite could not say what such a statement reads. It was asked only about names in parentheses.

**Fix.** If the statement does not compile in the outline, that is given the system's tables, and is then thrown away. A name of the rowid that is repeated is asked about too (internal/store/sandbox/rowid.go).

**Test.** `TestAMissingRowIDIsNoticedBesideASystemTableOrAnAlias` in sqlite_test.go.

**Cost.** The outline is made again after each first compile of such a statement. An alias called `oid` cannot be used in the `WHERE` of a table with no rowid.

**Attempts to break it.** An independent check ran 30 statements on this build and the one before, with real columns called `oid`, `UPDATE … FROM`, cascades, upserts and schema changes in the same transaction. The only new refusal was of `GROUP BY` an alias called `oid`, which SQLite takes for the rowid.

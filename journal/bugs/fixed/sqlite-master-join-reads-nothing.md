# sqlite-master-join-reads-nothing: a join with sqlite_master read the app's table as empty

**Status:** fixed.

**How it showed.** `SELECT name FROM sqlite_master JOIN t USING (name)` gave no rows, and was not refused.

**Cause.** Such a statement runs on an empty copy of the schema, where the authorizer must keep it from the app's tables. The authorizer does not hear
of the columns of a `USING` or a `NATURAL` join, and it let through a table whose name begins with `json_`.

**Fix.** The statement's program is read with `EXPLAIN`, and it is refused if it opens any table but sqlite_master.

**Test.** `TestSQLiteMasterCannotBeJoinedWithATable` in sqlite_test.go. Without the fix it fails with "got [], <nil>; want an error". The first
reproduction now passes.

**Cost.** A query of the schema is compiled twice.

**Attempts to break it.** An independent check ran subqueries, views, a full-text index, `tidewatch_grants`, the pragmas' tables and
an `INSERT ... SELECT`. All are refused.

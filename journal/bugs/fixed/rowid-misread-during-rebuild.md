# rowid-misread-during-rebuild: during a rebuild after `DROP COLUMN`, a subquery's `rowid` was taken for the outer query's

**Status:** fixed

**Found by** an independent check of how the code uses SQLite.

**How it showed.** A query with `EXISTS (SELECT * FROM shelters WHERE rowid = tasks.shelter)` gave other rows while `shelters` was rebuilt.

**Cause.** A table with gaps is read through a common table expression, which has no `rowid`. The statement was expected not to compile then, but SQLite looked the name up in the outer query.

**Fix.** A statement that names a `rowid` is never rewritten in that way, and waits.

**Test.** `TestStatementsRunDuringARebuildAsTheyWouldAfterIt`.

**Cost.** A few more statements wait for a rebuild.

# mirror-shows-rows-that-never-were: after a renaming, a report on one snapshot read NULLs or an empty table

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** A `REPEATABLE READ` report read NULL from a renamed `NOT NULL` column, and no rows from a renamed table.

**Cause.** PostgreSQL's catalog does not keep to a reader's snapshot.

**Fix.** The mirror locks `tidewatch_mark` before it alters, makes or drops a table, and a report begins by locking the mark too. A report that does not is still exposed. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestAChangeOfShapeWaitsForAReport`, and `TestPostgreSQLEqualsTheTablesAtEveryMark`, whose reader now follows the manual, in examples/mirror. The check's own report now gets an error for the column's new name, which it allows, and misreads the error's second line as its next answer. With terse errors it passes.

**Cost.** A migration waits for running reports, and new ones wait for its copy.

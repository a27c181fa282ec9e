# hidden-rows-cannot-be-read: beyond 64 MB, no hidden row of a table could be read

**Status:** fixed.

**How it showed.** Once a table's hidden rows took 64 MB, every query of `tidewatch_hidden` failed as too large, whatever its `WHERE` and `LIMIT`.

**Cause.** The virtual table built all its rows before SQLite filtered any.

**Fix.** Its cursor keeps only the keys, and makes each row as it comes to it. It makes the column `row` only if that is read: at first it did so for every row,
and a mere count of 24 large ones passed the limit on a statement's time under the race detector.

**Test.** `TestHiddenRowsMayExceedOneResult` in sqlite_test.go. Without the fix it fails with "too large". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran self-joins, `IN`, `OR` and outer joins over the hidden rows of two tables. An `OR` and a `RIGHT JOIN` missed rows, from a cause that is older than this fix: see [hidden-or-loses-rows](hidden-or-loses-rows.md).

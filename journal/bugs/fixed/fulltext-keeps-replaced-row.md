# fulltext-keeps-replaced-row: a search in a transaction found a row that the transaction had replaced

**Status:** fixed.

**How it showed.** After a `REPLACE`, a search in the same transaction still found the old text, and could write what it found.

**Cause.** A client's SQL runs with `recursive_triggers` off, as in SQLite, so a row that `REPLACE` deletes does not fire the trigger that keeps the
index.

**Fix.** The hook notes each deleted row, and a further temporary trigger on inserts and updates takes those out of the index. So the app's own
triggers in the same statement see it right too, and a rollback takes it back.

**Test.** `TestASearchDoesNotFindARowThatWasReplaced` in sqlite_test.go. Without the fix it fails with "got [[3]], want [[1]]". The first reproduction
now passes.

**Cost.** One more trigger for each row that a client writes to a table with a full-text index.

**Attempts to break it.** An independent check ran `UPDATE OR REPLACE` onto a `UNIQUE` value and onto a key, a `REPLACE` of two rows,
`ROLLBACK TO`, and a delete and insert of one rowid. Every search was right, before and after the commit.

# column-named-pragma: a column called pragma_encoding could not be named in any statement, and its table could not be exported

**Status:** fixed.

**How it showed.** An `INSERT` that named it failed with "a query cannot write", and the export to SQLite with "sqlite_master and the pragmas can only be read".

**Cause.** A pragma's name sent a statement to the empty database that describes the schema, wherever in the statement it stood.

**Fix.** It does so only where a table may stand.

**Test.** `TestAColumnMayHaveTheNameOfAPragma` in fold_test.go. It fails without the fix with the first message.

**Cost.** None known. A `WITH` table that has a pragma's name and reads the app's tables is still refused, with the second message.

**Attempts to break it.** An independent check used such a column in an insert, after a comma in `SET`, inside `IN (...)` and in an upsert after `FROM`, and exported its table. None was taken for a pragma. The refusal of a `WITH` table is an error, which docs/schema.md allows.

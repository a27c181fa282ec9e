# last-insert-id-of-another-row: LastInsertId gave the key of another table's row

**Status:** fixed.

**How it showed.** After an insert into a table whose key is not generated, the driver's `LastInsertId` and libSQL's `last_insert_rowid` gave the key
of an earlier row of another table.

**Cause.** `Session.LastInsertID` ignored the mark by which the SQL function knows that it has no value.

**Fix.** It now returns the function's error. The driver passes that on, and libSQL's protocol gives null.

**Test.** `TestLastInsertIDIsNeverThatOfAnEarlierRow` in sqldriver/conn_test.go fails without the fix with "the id of a bed is given as 5".
`TestARowWithoutAGeneratedKeyHasNoRowID` in internal/api/hrana/hrana_test.go covers the protocol. The first reproduction now passes.

**Cost.** `Session.LastInsertID` has a second result.

**Attempts to break it.** An independent check ran inserts into tables of both kinds in turn, with `REPLACE`, `OR IGNORE`, an upsert
and a rollback. An insert that inserts nothing leaves the earlier id, as in SQLite. Nothing else gave one.

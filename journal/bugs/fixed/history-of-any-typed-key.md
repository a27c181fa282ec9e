# history-of-any-typed-key: a row with a UUID, a date or an untyped key had no history

**Status:** fixed.

**How it showed.** `/v1/history` and `/v1/log?row=` answered 400 for such a table, with "t.id is NULL, and \"2027-01-04\" is not".

**Cause.** The value's type was compared with the column's, and a column that holds any type has none.

**Fix.** The key is converted as a write converts it, and then only has to be one that the column can hold.

**Test.** `TestEveryKindOfKeyHasAHistory` in sqlite_test.go. Without the fix it fails with that message. The first reproductions now pass.

**Cost.** None known.

**Attempts to break it.** An independent check tried a key of four columns (untyped, DATE, BOOLEAN and REAL), with texts, numbers, a boolean and
a blob in them. Each of the three rows that could be inserted had its history. The HTTP calls were not tried.

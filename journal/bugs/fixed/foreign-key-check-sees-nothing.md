# foreign-key-check-sees-nothing: `PRAGMA foreign_key_check` passed a transaction with a broken deferred key

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** It gave no rows, where SQLite lists the child. The commit was still refused.

**Cause.** The pragma runs on an empty copy of the schema.

**Fix.** While a key is broken, the pragma fails with `constraint`, and says to look for the rows with a query. Otherwise no rows is the right answer.

**Test.** `TestForeignKeyCheckDoesNotPassABrokenKey`.

**Cost.** It does not list the rows.

**Attempts to break it.** An independent check broke a key from the child's side and the parent's, and asked with a table's name and through `pragma_foreign_key_check`. None passed a broken key, and a mended one passed. It also fails if it is asked about another table.

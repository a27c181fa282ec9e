# ignore-drops-row-for-random-key: `INSERT OR IGNORE` skips its row if the random key fails a `CHECK`

**Status:** fixed.

**Found by.** An independent comparison with SQLite, on real processes.

**How it showed.** A table of one row had `CHECK (id = 1)`. The insert saved nothing, and nor did any update after it (P56).

**Cause.** `OR IGNORE` swallowed a failure that SQLite's own key would not have had.

**Fix.** Generating a key fails if a `CHECK` of that key alone forbids it. A conflict clause is also refused where one subquery sets a key column among others, which escaped the guard against NULL.

**Cost.** That insert also fails if the row exists already.

**Test.** `TestOrIgnoreSkipsNoRowForAKeyThatSQLiteWouldTake` in acceptance/schemas/unlike_test.go.

**What a later check showed.** `CHECK (id = 1 AND v > 0)` escaped. Under `OR IGNORE`, a `CHECK` that prefers the key 1 to the random one now fails the insert too.

**An independent try at breaking it.** Nine cases, with triggers, views, DEFAULT VALUES and a SELECT; a CHECK that also reads another column still skipped the row (ignore-still-drops-row-for-random-key).

# fulltext-rank-is-ignored: setting a full-text index's `rank` succeeds and does nothing

**Status:** fixed.

**Found by.** An independent comparison with SQLite, on real processes.

**How it showed.** `ORDER BY rank` gave another best match than SQLite's (P56).

**Cause.** Every write to an index was dropped unread.

**Fix.** That setting is refused, with the query to use instead. Settings that only tune still do nothing.

The same check found that a transaction's snapshot is from `BEGIN`, where SQLite's is from the first read. The driver's documents promise that, so it stays, and is now in the list of differences.

**Cost.** None.

**Test.** `TestAFullTextIndexRefusesARank` in acceptance/schemas/unlike_test.go.

**An independent try at breaking it.** Set by a SELECT and in capitals, it was refused. Tuning still passed, unless `rank` was in double quotes.

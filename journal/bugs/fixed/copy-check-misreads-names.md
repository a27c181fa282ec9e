# copy-check-misreads-names: the check for a copied table takes a column's name for a table's, and misses a table in single quotes

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [copy-by-update-drop-allowed](copy-by-update-drop-allowed.md), on real processes. That fix caused the needless refusal after an `UPDATE`. The rest is older.

**How it showed.** `posts` is newer than the table `tags`, and has a column `tags`. A transaction runs `UPDATE posts SET tags = lower(tags)`, and its `DROP TABLE tags` is refused, as "posts seems to be a copy of tags".
The next transaction can drop it. The other way round, a table that was copied with `FROM 'tags'` can be dropped, against P76.

**Cause.** `addCopies` in internal/store/sandbox/plan.go takes every name among a write's sources for a table's, and no string.

**Fix.** A word counts only where SQLite expects a table: after `FROM`, `JOIN` or `IN`, or in the list of a `FROM`. A string counts there too (`tableNames`).

**Test.** `TestOnlyATableThatIsReadCountsAsCopied` in copied_tables_test.go.

**Cost.** None known. A `WITH` that has a table's name is still taken for that table.

**Attempts to break it.** An independent check copied a table in 29 ways, with quoted names, joins, subqueries, an upsert, a view and triggers, on real processes. Each drop was refused, as before the fix.

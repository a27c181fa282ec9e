# missing-rowid-falls-to-outer-query: in a subquery, the `rowid` of a table that has none meant the outer query's

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** `(SELECT body FROM msgs WHERE user = users.id ORDER BY rowid DESC LIMIT 1)` gave the first message, and a `DELETE` with such a subquery removed rows that SQLite keeps.

**Cause.** A table whose key is not generated is stored `WITHOUT ROWID`, though it was not declared so. SQLite then looks for the name in the enclosing queries.

**Fix.** A statement is refused if it, or a view or a trigger that it uses, has a bare `rowid`, `oid` or `_rowid_` in a subquery on such a table.

**Test.** `TestAMissingRowIDDoesNotFallToAnOuterQuery`.

**Cost.** See [aliased-rowid-falls-to-outer-query](aliased-rowid-falls-to-outer-query.md), which replaced the first form of the check.

**Attempts to break it.** An independent check found three texts that still take the outer `rowid`: one with `AS rowid` anywhere in it, one in which the inner and the outer table have one alias, and one that names the table by a string. Views and full-text searches held.
The check also refuses sound queries: an outer table's real `oid` beside a table that was declared `WITHOUT ROWID`, and an alias `oid` with no `AS`.

# union-insert-changes-integers: an insert from a `UNION` saved other values than it was given

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** With a `REAL` column in the first arm, `INSERT … SELECT … UNION ALL` saved 1799164800000000001 as 1799164800000000000, and 5 as `'5.0'`.

**Cause.** To fill in generated keys, the source is made a subquery. SQLite gives a compound subquery the affinities of its first arm, and an insert's own source none.

**Fix.** An empty arm with the affinity `BLOB` goes first, and the values of a `VALUES` lose theirs by a unary plus. The independent check also saw that `RETURNING` treats an inserted `json()` as text, as any later read does. That is unchanged.

**Test.** `TestAnInsertFromSeveralArmsKeepsEachArmsValues`.

**Cost.** None known.

**Attempts to break it.** An independent check compared about 35 inserts with SQLite, and the fix broke none. Two differ as they did before. A `CAST` to `REAL` in a later row of a `VALUES` still converts the integers after it,
and a `UNION` on a `NOCASE` column that is ordered by `COLLATE BINARY` keeps rows that differ only in case.

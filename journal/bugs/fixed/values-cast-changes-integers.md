# values-cast-changes-integers: a `CAST` in one row of a `VALUES` converted the rows after it

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [union-insert-changes-integers](union-insert-changes-integers.md), on real processes.

**How it showed.** After a row with `CAST(1 AS REAL)`, an insert saved 5 as `'5.0'`. A `UNION` of `NOCASE` text that was ordered by another collation inserted its duplicates.

**Cause.** That fix took the affinity only from subqueries. The duplicates are SQLite's own doing when such a compound stands in a `WITH`, where the rewrite put it.

**Fix.** A `CAST` loses its affinity too, and a compound becomes a plain subquery.

**Test.** `TestAnInsertFromSeveralArmsKeepsEachArmsValues`.

**Cost.** None known.

**Attempts to break it.** An independent check compared 15 inserts with SQLite, with casts, collations, compounds and `WITH`, on tables with a given key, a generated one and a counter. All saved the same values.

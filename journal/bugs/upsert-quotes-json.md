# upsert-quotes-json: an upsert gets the JSON of an `INSERT ... SELECT` as a quoted string

**Status:** open.

**Found by.** An independent comparison with SQLite.

**How it showed.** `json_insert(needs, '$[#]', excluded.needs)` stored a string where SQLite stores an object.

**Cause.** To generate keys, an insert's source was put in a subquery, and a value that leaves a subquery loses its JSON subtype.

**Fix.** The rows of a `VALUES` are now rewritten where they stand. A `SELECT` still goes through the subquery. Left to try: rewrite its result columns in place, where it has no `*`, `DISTINCT` or `UNION` that a generated key would disturb. `json(excluded.needs)` works in both.

**Cost.** None.

**Test.** `TestAnInsertsJSONStaysJSON`, and `TestBugJSONFromASelectReachesAnUpsertAsText`, which is expected to fail, in internal/testing/acceptance/schemas.

**An independent try at breaking it.** 27 forms of INSERT beside d1b82ab3, and an upsert of two rows beside plain SQLite; nothing had broken.

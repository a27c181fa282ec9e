# upsert-quotes-json: an upsert gets the JSON of an `INSERT ... SELECT` as a quoted string

**Status:** fixed.

**Found by.** An independent comparison with SQLite.

**How it showed.** `json_insert(needs, '$[#]', excluded.needs)` stored a string where SQLite stores an object.

**Cause.** To generate keys, an insert's source was put in a subquery, and a value that leaves a subquery loses its JSON subtype.

**Fix.** The rows of a `VALUES` are rewritten where they stand. A `SELECT` that mentions JSON is refused if its upsert puts a bare `excluded` column into JSON, and the refusal says what to write.

**What failed.** Rewriting a `SELECT`'s columns in place would put a random key under `DISTINCT`, `UNION` and `GROUP BY 1`. SQLite's own answer also depends on its plan: after an `ORDER BY` it quotes too.

**Cost.** Some statements are refused whose answer was SQLite's.

**Test.** `TestAnInsertsJSONStaysJSON` and `TestAnUpsertMustSayThatWhatASelectGaveIsJSON` in acceptance/schemas.

**An independent try at breaking it.** 27 forms of INSERT beside d1b82ab3, and an upsert of two rows beside plain SQLite; nothing had broken.

**What a later check showed.** A list of the forms that pass a value on missed `CAST`, `COLLATE`, `+` and `likely`. Now only an operator or a JSON function is trusted not to.

**An independent try at breaking it.** Seventeen upserts beside SQLite; `excluded` under a CAST, a COLLATE, a plus or `likely` was still quoted (upsert-still-quotes-json).

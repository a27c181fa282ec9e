# replace-by-unique-erases-additions: a `REPLACE` that found its row by a `UNIQUE` column erased additions

**Status:** fixed

**Found by** an independent check of counters, on real processes.

**How it showed.** `INSERT OR REPLACE` with a stale 40 left 40 in a new row with another generated key, and nothing was listed.

**Cause.** Counts were compared only with the earlier state of the same key. The displaced row was an ordinary delete.

**Fix.** A statement is refused if its `REPLACE` removes a row that has a counter and another key, unless the transaction made that row. That is a change of key, which such a row never could have.

**Test.** `TestARowWithACountIsNotDisplacedByOneWithAnotherKey`, and the search `TestOnlyARecountErasesAnAddition`.

**Cost.** Such a program must use an upsert, which the error names.

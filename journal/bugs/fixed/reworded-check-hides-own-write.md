# reworded-check-hides-own-write: after `ALTER CHECK`, an update is saved, and its row vanishes

**Status:** fixed.

**Found by.** An independent comparison with SQLite, at d1b82ab3.

**How it showed.** `{"beds": 50,}` passed SQLite, which reads JSON5, and the fold hid the row.

**Cause.** Only SQLite held a writer to the last wording, while the fold goes by the schema's own evaluator.

**Fix.** The writer's changes must also pass the table's filters, by that evaluator (sandbox/filtered.go).

**Cost.** None.

**Test.** `TestAWriteThatARewordedCheckWouldHideIsRefused` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** Nine writes through defaults, REPLACE, a changed key, a generated column and a CHECK of two columns; no row vanished, and no good write was refused.

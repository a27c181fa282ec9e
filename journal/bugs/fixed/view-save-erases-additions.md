# view-save-erases-additions: saving a row through a view erased additions, if the trigger used an upsert, a join or a new insert

**Status:** fixed

**Found by** an independent check of counters, on real processes.

**How it showed.** `UPDATE the_view SET note = 'x', n = 40` erased a +4 that had arrived since the row was read.

**Cause.** Whether a trigger's value came from a saved row was traced through the text of its `SET`. `excluded.n`, a joined value, and a delete with an insert left no trace.

**Fix.** No trigger recounts, so the tracing is gone. A row that one statement deletes and inserts must keep its counts. A plain value for a view's reading of a counter may not change that counter even by an addition. See [the decision](../../recounts-say-so.md).

**Test.** `TestARowThatWasReadBeforeAnAdditionCannotEraseIt`, and the search `TestOnlyARecountErasesAnAddition`.

**Cost.** A trigger that recounted is refused when it would change a count.

# replay-invents-overwrite: once a row is deleted, a replay tells the winner of a clash that it was overwritten

**Status:** fixed.

**Found by.** An independent check of the change stream, on real processes.

**How it showed.** Two devices inserted one key, the later under a parent that had been deleted meanwhile. After the row was deleted, a replay told the winner that it had lost, and no longer told the loser (P54).

**Cause.** `meet` in internal/watch asked the present tables which of two lives shows. They answer only while the row shows.

**What failed.** The first fix folded the earlier writes that bear on the row into blank tables. That was so dear that the present tables still decided if both lives showed, or beyond 10,000 writes. It could not serve a dropped table either.

**Fix.** `LivesAt` in internal/store/tables/pastlives.go asks a view of package conflict, which works out single lives on demand, with the log and the schema as they were at the clash. It has no exception, and the fold into blank tables is gone.

**Test.** internal/testing/acceptance/rows/replayed_clash_test.go.

**Cost.** For a clash of two lives, a stream reads the inserts, deletes and constrained writes of the row and its parents, once in each batch. That now holds for a stream that is not behind too, and was not timed.

**An independent try at breaking it.** A clash in a group under a deleted grandparent in the root, replayed after a cascade, a new entry of the key, rebuilt tables and a dropped table; only the loser was ever told.

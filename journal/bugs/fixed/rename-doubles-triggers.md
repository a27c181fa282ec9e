# rename-doubles-triggers: concurrent renames doubled a table's triggers, and a rename undid a concurrent DROP TRIGGER

**Status:** fixed.

**Found by.** An independent check of the core promises, on real processes.

**How it showed.** Two founders who were apart each renamed a column of `sales`. Afterwards its triggers were there twice, and a sale of 5 added 10 to a total. A trigger that one founder dropped came back with the other's rename.

**Cause.** A `RENAME` in SQL was saved with a `DROP` and a `CREATE` of each view that SQLite rewrote, and of all the triggers of a table. Those had new ids, so the merge took them for new things.

**Fix.** The `RENAME` has a clause that lists the tokens which SQLite changed, and the merge puts the name there (internal/core/schema/rename.go). Views and triggers keep their ids and their order. Concurrent renames change different tokens, so both hold; where they change the same, the later holds, as it does for the column.

**Test.** `TestARenameLeavesViewsAndTriggersWhatTheyAre` and `TestARenameReachesAViewThatAMergeHasRespelt` in renames_test.go and respelling_test.go.

**Cost.** The schema language has one more clause. If a clash of names has also added words to the text, the last rename's text is taken whole, so it lacks the new name of a concurrent rename, and fails until it is replaced.

**Attempts to break it.** An independent check tried odd names and comments, concurrent renames of tables and columns under some fifty views, and a restart, which held; but the fix made a rename to `begin` spoil a trigger's `WHEN`. As before the fix, a trigger with `UPDATE OF` that is created concurrently with a rename silently stops firing, and such a view can read another column that takes the old name.

# replaced-view-fails-trial: a sound trigger refused every write once a view that it reads was replaced

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** A respelt trigger read a view. A founder renamed a column, and replaced the view with one that uses the new name. Inserts then failed with "could not be respelt". So they did after a table that the trigger writes was made anew and then renamed.

**Cause.** The check compiled the new view's text under the names that the trigger's author knew, for which it was not written. It also gave a later table its present names, which the author's text lacks. The fix of [respelling-misses-filter](respelling-misses-filter.md) brought this.

**Fix.** On both sides of the check, a table with the same columns stands in for a view that the author did not know. A view that selects `*` stays if it compiles on both, since its columns' names depend on the side. A later table or column is called as it was when it gave the text's name a meaning.

**Test.** `TestARespeltTriggerReadsAViewThatHasBeenReplaced` and `TestARespeltTriggerFollowsTheRenamesOfWhatHasReplacedItsTable` in renames_test.go.

**Cost.** If a later view selects `*`, and also uses a name that meant another column to the author, the check still fails a sound text, which must then be created again.

**Attempts to break it.** An independent check replaced a view, a full-text index and a column, and a table with a view. Those held. The admitted cost is [later-star-view-fails-trial](later-star-view-fails-trial.md). A table that is renamed before it is made anew still fails: see [remade-table-fails-trial](remade-table-fails-trial.md).

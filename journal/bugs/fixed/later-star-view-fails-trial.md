# later-star-view-fails-trial: a sound trigger refused every write once a view that it reads was replaced with one that selects `*`

**Status:** fixed.

**Found by.** The author of the fix of [replaced-view-fails-trial](replaced-view-fails-trial.md) named it, and an independent check confirmed it on real processes. That fix left it, and did not cause it.

**How it showed.** Two founders each added `t.line`, and a trigger that reads it and the view `n`. After the merge `n` was replaced with `SELECT * FROM (SELECT count(line) k FROM t)`. Inserts then failed with "could not be respelt". With `k` in place of `*` they work.

**Cause.** The check kept a later view that selects `*`, if that compiled on both sides. Its `line` is another column on the author's side, so the programs differed.

**Fix.** A change that follows the merge no longer takes part in the check: see [remade-table-fails-trial](remade-table-fails-trial.md). For a concurrent one, a table always stands in for the view, with the columns that the view has on that side.

**Test.** `TestARespeltTriggerReadsALaterViewThatSelectsAll` in renames_test.go.

**Cost.** None.

**Attempts to break it.** An independent check ran 104 random histories of one device against SQLite, in which views were replaced, some with `*`, and every view read alike. A trigger also outlived a view that was dropped before a merge and made again after it.

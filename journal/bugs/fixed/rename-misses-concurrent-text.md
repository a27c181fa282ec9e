# rename-misses-concurrent-text: a trigger that was made during a rename silently stopped firing, and such a view could read another column

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** One founder created a trigger `BEFORE UPDATE OF a` while another renamed `a`. The trigger then neither fired nor failed. A view of `a` gave the values of `b`, if the other founder went on to rename `b` to `a`.

**Cause.** A rename changes only the texts that its author has seen. The others were left to fail by themselves, but SQLite does not check the names in `UPDATE OF`, and cannot know that a name has changed hands.

**Fix.** Each view and trigger keeps what its names meant to its last author. If a rename misses one of those, in either order, the text is checked against its author's as a respelt one is, and fails with "could not be respelt" unless it means the same (`isInDoubt` in internal/core/schema/original.go). That also holds for an `UPDATE OF` whose column a migration renames.

**Test.** `TestATriggerThatARenameHasMissedDoesNotFallSilent` and `TestAViewThatARenameHasMissedReadsNoOtherColumn` in renames_test.go. `TestAConcurrentRenameSparesTextsThatOnlySeemToNameTheColumn` guards against refusing too much.

**Cost.** More texts are checked. Such a trigger refuses every update of its table until it is created again. A name that changes hands by a drop and an addition is not covered.

**Attempts to break it.** An independent check swapped columns and tables, also behind views and in a `NATURAL` join, in both orders, and tried texts that only seem to name the column. Those held. The admitted gap is [dropped-name-changes-hands](dropped-name-changes-hands.md), and checking more texts has widened [remade-table-fails-trial](remade-table-fails-trial.md). There is one more cost: a sole founder's migration that renames `a` and adds a new `a` is accepted, and a trigger for `UPDATE OF a`, which used to follow the new column, then refuses every update.

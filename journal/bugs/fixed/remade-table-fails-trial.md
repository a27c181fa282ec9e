# remade-table-fails-trial: a sound trigger refused every write once a table that it uses was renamed and then made anew

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. For a respelt text it is older. The fix of [rename-misses-concurrent-text](rename-misses-concurrent-text.md) brought it to any text that was made during a rename, which worked before.

**How it showed.** One founder made a trigger on `t` that writes `log`, while another renamed `t`. After the merge `log` was renamed to `audit`, dropped and made again. Inserts then failed with "could not be respelt". So they did after a column of `log` was renamed and then replaced.

**Cause.** The check was repeated for ever, on the latest tables under the names of an ever older author. Each later change had to be translated back into those names, and some cannot be. That was also behind [replaced-view-fails-trial](replaced-view-fails-trial.md) and [later-star-view-fails-trial](later-star-view-fails-trial.md).

**Fix.** The check is held in the catalog where the concurrent versions meet, and its verdict stands (`pastTrials` in internal/core/schema/merge.go). The next version's author has seen the outcome, so that becomes the one original, and later changes do what they do in SQLite.

**Test.** `TestATriggerOutlivesATableThatIsRenamedAndThenMadeAnew` in renames_test.go. `TestViewsAndTriggersKeepTheirMeaningInRandomHistories` in internal/store/sandbox holds that no later change makes a text misspelt.

**Cost.** A text that fails the check stays failed until it is created again, as docs/schema.md says, where a later change could sometimes mend it. That includes one that needs the check while it does not compile, as between the drop of its table and the making of the next.

**Attempts to break it.** An independent check ran 93 random histories of three founders on real processes, with renames, drops, clashes and joins by name. The replicas agreed on every view and text, also after a kill and on a new device. A trigger also outlived a table that was dropped before a merge and made again after it.

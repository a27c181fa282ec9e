# dropped-name-changes-hands: a view silently read another column, after a concurrent drop and addition

**Status:** fixed.

**Found by.** The author of the fix of [rename-misses-concurrent-text](rename-misses-concurrent-text.md) named it, and an independent check confirmed it on real processes. No fix caused it.

**How it showed.** One founder created `v AS SELECT a FROM t`, while another dropped `a` and added a new `a`. The view then gave the new column's values, whichever sorted later. docs/schema.md says that it fails. It also reads `b` if that is renamed to `a`, and a table that is dropped and made again. If the dropped column was a subquery's, the name falls to the outer query's column, and a `NATURAL` join by it becomes a cross join.

**Cause.** Only a rename put a text to the check, and the check ran on the merged tables, which lack the dropped column on the author's side too.

**Fix.** A text is checked whenever it or its referents differ from what its last author saw, whatever made them differ (`isInDoubt` in internal/core/schema/original.go). If a referent was dropped by someone who did not know of the text, a second check runs in the author's own catalog: the text must compile to the same program with that thing under another name (`trialWithout`). So a word that only seems to name it does no harm.

**Test.** `TestAViewFailsIfWhatItNamesIsDroppedConcurrently` in renames_test.go. `TestAConcurrentDropSparesTextsThatDoNotDependOnIt` guards against refusing too much. `TestViewsAndTriggersKeepTheirMeaningInRandomHistories` in internal/store/sandbox compares random histories with plain SQLite, and 116 of its first 1,000 seeds failed before this fix and those that came with it.

**Cost.** A text that reads a view which is concurrently replaced failed too, until [edited-view-fails-new-trigger](edited-view-fails-new-trigger.md) was fixed. A trigger that names a concurrently dropped column refuses every write of its kind, also if the name is in `UPDATE OF`. Making the dropped thing again no longer mends a text.

**Attempts to break it.** An independent check made 120 pairs of ordinary schema changes at once on two founders, and compared the build before the fix. Five differed, all where a table was dropped and made again, and the text then fails. In one of those the text is older than both changes, and the other founder only renamed that table.

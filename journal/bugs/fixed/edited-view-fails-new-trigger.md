# edited-view-fails-new-trigger: a new trigger refused its table's writes if a view that it reads was edited concurrently

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. The fix of [dropped-name-changes-hands](dropped-name-changes-hands.md) caused it.

**How it showed.** One founder added a column to a view, while another created a trigger that reads the view. After the merge the trigger refused every write with "could not be respelt". A new view failed in the same way, and so did a reader of an edited full-text index.

**Cause.** A view is edited by dropping it and creating it again, and that was taken for the drop of something that the text depends on.

**Fix.** The text follows the name to the new view, if each of its names finds a column there exactly where it found one in the old view. SQLite checks that, with a table in the view's place (`sidesOfEdit` in internal/store/sandbox/respelt.go). So no name falls to an outer query, and none is captured. A text follows the name of a full-text index if the new one is of the same table, and has gained or lost no column that the text mentions.

**Test.** `TestANewTextReadsAViewThatIsEditedConcurrently` in renames_test.go. `TestViewsAndTriggersKeepTheirMeaningInRandomHistories` no longer demands the old answer of a text whose view the other side has edited.

**Cost.** One more check for such a text. It still fails if a table that it names is concurrently dropped and made again, or if a founder changes the schema after a merge that has the view's drop but not yet its creation.

**Attempts to break it.** An independent check raced 13 edits, each in two orders, on real processes: circular views, `INSTEAD OF` triggers, two edits at once and 2,000 columns. The replicas agreed. A new trigger that inserts `SELECT *` from a view whose columns are reordered wrote them in the new order, where it used to fail: [reordered-view-swaps-values](reordered-view-swaps-values.md). An edit under another view was missed, as before: [star-view-hides-edit](star-view-hides-edit.md).

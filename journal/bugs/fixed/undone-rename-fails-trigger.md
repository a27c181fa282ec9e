# undone-rename-fails-trigger: an older trigger failed for good if its table was renamed while another founder made that table anew

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. The fix of [remade-table-fails-trial](remade-table-fails-trial.md) made it last. Before that, the trigger failed until a table had the new name.

**How it showed.** A trigger wrote to `log`. One founder renamed `log` to `audit`, while another dropped it and created it again. The trigger then refused every write with "could not be respelt".

**Cause.** The drop beats the rename, but the rename left its name in the trigger's text, or in the original with which that is compared.

**Fix.** A drop by an author who knew of the text puts back the names that concurrent renames of the dropped thing have replaced (`undoRenames` in internal/core/schema/original.go). A rename that sorts after such a drop leaves the original alone. In either order the trigger writes to the new `log`.

**Test.** `TestAnOlderTriggerFollowsATableThatIsMadeAnewDuringARename` in renames_test.go.

**Cost.** None known. A further rename before the merge still failed the trigger, until [second-rename-fails-trigger](second-rename-fails-trigger.md) was fixed.

**Attempts to break it.** An independent check raced six such changes, each in two orders, on real processes. A view, and a rename of both the table and its column, held. The trigger still fails if the renamer gives the old name to another table, or renames something else in it: [second-rename-fails-trigger](second-rename-fails-trigger.md).

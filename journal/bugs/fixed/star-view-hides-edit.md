# star-view-hides-edit: a name in a new trigger falls to an outer query if a view under a `SELECT *` view is edited concurrently

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [edited-view-fails-new-trigger](edited-view-fails-new-trigger.md), on real processes. No fix caused it.

**How it showed.** `whole` is `SELECT * FROM base`. One founder creates a trigger that runs `DELETE FROM users WHERE email IN (SELECT email FROM whole)`, while another edits `base` so that it has no `email`. After the merge the next ban deletes every user. If the trigger names `base` itself, it fails, as docs/schema.md says it should.

**Cause.** `droppedUnder` in internal/core/schema/original.go looks only at the trigger's own referents. `base` is not among them, so its edit starts no trial.

**Fix.** An original also records the views that reach it through a `*` (`viewsUnder` in internal/core/schema/original.go). A concurrent edit of one starts the same trial as that of a view which the text names.

**Test.** `TestAnEditUnderAStarViewLetsNoNameFallToAnOuterQuery` in underlying_test.go. `TestANewTriggerOutlivesAHarmlessEditUnderAStarView` guards against refusing too much.

**Cost.** Each schema change reads the `*` views under each text, which is quadratic in the length of a chain of them. A text that fails the trial must be created again. If the lower view is dropped and a table takes its name, no trial is held.

**Attempts to break it.** An independent check had a table take the lower view's name, on real processes. Every user was deleted, as before the fix: [table-under-star-view-hides-edit](table-under-star-view-hides-edit.md).

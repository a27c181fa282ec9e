# star-view-hides-edit: a name in a new trigger falls to an outer query if a view under a `SELECT *` view is edited concurrently

**Status:** open.

**Found by.** A tester who attacked the fix of [edited-view-fails-new-trigger](edited-view-fails-new-trigger.md), on real processes. No fix caused it.

**How it showed.** `whole` is `SELECT * FROM base`. One founder creates a trigger that runs `DELETE FROM users WHERE email IN (SELECT email FROM whole)`, while another edits `base` so that it has no `email`. After the merge the next ban deletes every user. If the trigger names `base` itself, it fails, as docs/schema.md says it should.

**Cause.** `droppedUnder` in internal/core/schema/original.go looks only at the trigger's own referents. `base` is not among them, so its edit starts no trial.

**What was tried.** Nothing was built, for lack of time. Looking at the views under those that a text names might cure it. That was only reasoned.

**Test.** `TestBugAnEditUnderAStarViewLetsNoNameFallToAnOuterQuery` in bug_schema_texts_test.go. It fails with `got [], want [["ann"]]`.

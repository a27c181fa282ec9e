# table-under-star-view-hides-edit: a name in a new trigger falls to an outer query if a table concurrently replaces the view under a `SELECT *` view

**Status:** open.

**Found by.** A tester who attacked the fix of [star-view-hides-edit](star-view-hides-edit.md), on real processes. That fix records it as a cost, and did not cause it: an earlier build does the same.

**How it showed.** `whole` is `SELECT * FROM base`. One founder creates a trigger that runs `DELETE FROM users WHERE email IN (SELECT email FROM whole)`, while another drops the view `base` and creates a table `base` with no `email`. After the merge the next ban deletes every user. If the trigger names `base` itself, it fails, as docs/schema.md says it should. If the table has `email`, nobody is wrongly deleted.

**Cause.** As that fix records, the views that `viewsUnder` lists in internal/core/schema/original.go start a trial only if they are edited, and not if a table takes the name.

**What was tried.** No fix was built, for lack of time. Only reasoned: hold the same trial when anything else has taken the name of such a view.

**Test.** `TestBugATableUnderAStarViewLetsNoNameFallToAnOuterQuery` in bug_schema_texts_test.go, which is expected to fail.

# table-under-star-view-hides-edit: a name in a new trigger falls to an outer query if a table concurrently replaces the view under a `SELECT *` view

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [star-view-hides-edit](star-view-hides-edit.md), on real processes. That fix records it as a cost, and did not cause it: an earlier build does the same.

**How it showed.** `whole` is `SELECT * FROM base`. One founder creates a trigger that runs `DELETE FROM users WHERE email IN (SELECT email FROM whole)`, while another drops the view `base` and creates a table `base` with no `email`. After the merge the next ban deletes every user. If the trigger names `base` itself, it fails, as docs/schema.md says it should. If the table has `email`, nobody is wrongly deleted.

**Cause.** What a text reaches through a `*` had a rule of its own in `droppedUnder`, which knew only of a view that another view replaces. A table under a `*` was not recorded at all. So a table that was made anew there could also capture a name.

**Fix.** There is one rule. Every table, view and full-text index that a text reaches through a `*` counts as one that it names (`under` and `droppedUnder` in internal/core/schema/original.go). If someone who did not know of the text drops it, the text fails with "could not be respelt", whatever takes the name and whenever. As before, an edit of a view has its own trial. The `*` of `count(*)` or of a product no longer counts.

**Test.** `TestATableUnderAStarViewLetsNoNameFallToAnOuterQuery` and `TestANewTriggerFailsIfWhatLiesUnderAStarViewChangesHands` in underlying_test.go. `TestATriggerOutlivesChangesUnderAViewThatCannotMoveItsNames` guards against refusing too much.

**Cost.** Such a text must be created again even if the new table has the same columns, just as if it had named the old one. The same likeness makes an older text fail, in one of the two orders, if a migration renames the table under the `*` and gives its name to a new one while another founder changes something else that the text uses.

**Attempts to break it.** An independent check ran about 370 random pairs of concurrent changes around `*` views on real processes. The replicas always agreed, also after a kill and a later change. The fix does refuse too much: a view with `t.*` or `EXISTS (SELECT * …)` counts every table that it names as under the `*`, so a sound new text over it fails if another of those is made anew concurrently. See [unstarred-table-fails-new-text](unstarred-table-fails-new-text.md).

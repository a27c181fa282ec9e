# restored-hub-deletes-through-view: a hub that lacked a group deleted a shelter that had tasks there

**Status:** fixed.

**Found by.** A reading of the fence, and then a script on real processes, in 3 runs of 3.

**How it showed.** A restored hub lacked the south. `DELETE FROM shelters WHERE shelter NOT IN (SELECT shelter FROM busy)` deleted a shelter with tasks there, if the view joined `tasks` with `USING` or `NATURAL`. A trigger with such a join did the same.

**Cause.** SQLite's authorizer does not report such a read. A search of the statement's text made up for that, and the text did not name `tasks`.

**Fix.** `ReadsGroups` goes by the tables that the compiled program opens. The search of the text is gone.

**Cost.** On a hub that lacks a group, a statement that follows a change of the schema in the same transaction gets `catching_up`.

**Test.** `TestAnOldHubGivesNoUnmarkedAnswerWithoutAGroup` in internal/testing/acceptance/catchup.

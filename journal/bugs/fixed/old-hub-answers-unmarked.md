# old-hub-answers-unmarked: a restored hub read its groups without its own writes, through calls that cannot say so

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A wiped hub, whose southern member was away, counted no tasks through libSQL and `/v1/execute`. "Delete the shelters that have no task" then deleted the hub's own task everywhere.

**Cause.** A hub answers while it is old in some groups, on the ground that it names them. Only queries do.

**Fix.** While a hub is old or cut in a group, any other statement that reads a partitioned table gets `catching_up`. Queries, the root's tables and plain inserts go on, and so does everything in a run that leaves the group out with `--follow`.

**Test.** `TestAnOldHubGivesNoUnmarkedAnswerWithoutAGroup` in internal/testing/acceptance/catchup fails without the fix.

**Cost.** A statement that is confined to a whole group is refused too, since the replica cannot tell that from its text. Each statement reads one more atomic pointer.

A group that has only been gained, left out or dropped still reads as empty through those calls.

**An independent try at breaking it.** Eleven statements on a hub with a cut group, by a view, a trigger, a join, a union, OR, BETWEEN, CASE and FILTER; all were refused.

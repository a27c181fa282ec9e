# stale-insert-merges-by-column: an insert under a deleted parent is merged with a new row that has its key, if the foreign key is outside the primary key

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open under rules 1, and fixed under rules 2. It is [stale-insert-adds-up](stale-insert-adds-up.md) for a row that can move.

**Found by.** An attempt to fix that bug.

**How it showed.** A coordinator who is offline enters a task at a shelter, and assigns a volunteer. The founder closes that shelter, opens another under its key, and enters a task with the same id there. When they meet, the new task has her assignment.
From reading, if her insert is the later then its reference prevails, and the task is hidden until someone enters it again. It needs no thief, but both must choose one key. Nothing is lost.

**Cause.** Two inserts of one key are one row, and the later one's foreign key prevails. So the founder's insert acts as a concurrent move, which saves a row from a cascade.

**What was tried.** The attempt at that bug had the fold leave out an insert whose own reference fails, but only where the row cannot move. Three ways to extend that were reasoned about, and not built at first, since each loses work in a history without a thief:

- To judge every insert by its own reference. A task that is entered at one shelter and moved to another would lose its assignments when the first is deleted.
- To judge it by the reference that prevails just before the next insert. Two devices enter one task, at two shelters, and it shows at the later. It would lose the other's assignments when that one's shelter is deleted, however much later.
- To leave it out only if another insert names a later life of the same parent. If the coordinator had moved her task to another shelter before she heard of the closing, it would show there without its assignments.
  To spare a row that has been moved brings the old assignments back whenever the new task moves.

A move does not say which inserts of its own row its writer held, so the fold cannot tell those two moves apart. A cure needs that in the format, and an index from each parent to all rows that have ever pointed at it.

The third way was later built, as a part of the prototype that [stale-insert-adds-up](stale-insert-adds-up.md) describes. The new insert signed which inserts of its parent had ended, and ended each insert that named only those.
It passed this bug's test, and 100 seeds each of the judge of thefts and of the slow model's histories. But it lost work as foreseen. A member enters a row with a count of 400 and a child, and moves it to another parent before she hears of the closing.
It then shows there with only the founder's 5, and no child, where now it has 405 and the child. So it was left out.

**Fix.** Each insert begins a [life](../../lives.md) of its key, and a foreign key judges each life by itself. A child names the inserts of one life, and goes with that.

**Test.** `TestAnUnseenTaskAtAnOldShelterGivesTheNewOneNoAssignments` in acceptance/rows/stale_inserts_test.go.

**What is still open.** `TestBugUnderRulesOneAStaleInsertGivesItsChildren` in internal/testing/acceptance/rows/bug_rules1_test.go is expected to fail. Rules 1 are frozen, and no refusal can help.
Let three devices that have not heard of each other enter the task at the gym, close the gym, and enter the task at the hall. Each makes the first use of a key, or deletes an empty shelter.
To refuse any of those is to refuse every insert of a child, or every delete of a parent. The cure is the raise.

Nothing is left to try under rules 1: each of the three devices holds only what it would hold in a history that ends rightly.

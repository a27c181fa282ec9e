# second-view-hides-counter-intent: through two triggers, an addition was still saved as a recount, and a recount as nothing

**Status:** fixed.

**How it showed.** With another device's earlier addition of 10 to 100, an insert of `n + 1` gave 101 if another trigger made it or passed it on to the view.
`UPDATE a_view SET n = 100` gave 110 if the view passed it on to another, or if its trigger said `name = trim(new.name)`.

**Cause.** The fix of [view-hides-counter-intent](view-hides-counter-intent.md) followed only the client's own statement into a trigger, and took only a bare
`new.name` for a column that the client had not set.

**Fix.** A view's rows count as a reading of the counter if any insert into a view that the statement may run reads it. An update is followed from view to view,
where only one statement writes each. A column counts towards a row that is saved back only if its value uses something that the client has set.

**Test.** `TestAnAdditionIsNotTakenForARecountThroughSeveralTriggers` and `TestARecountCountsThroughAnyView` in intent_test.go. They fail without the fix with
"[[101]], want refused" and "[[110]], want [[100]]".

**Cost.** Those inserts are refused.

**Attempts to break it.** An independent check ran 384 generated cases against a concurrent addition: two views, each written by insert or update and showing the counter or not, entered from a client and from two tables' triggers. 84 lost the addition: [command-view-hides-counter-intent](command-view-hides-counter-intent.md).

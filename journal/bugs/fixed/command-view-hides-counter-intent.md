# command-view-hides-counter-intent: through a view that does not show the counter, an addition was still saved as a recount

**Status:** fixed.

**How it showed.** With another device's earlier addition of 10 to 100, `n + 1` gave 101 if a trigger passed it on by an update of such a view. 84 of 384 generated cases lost the addition.

**Cause.** Where a trigger updated a view, the value was not followed back. It counted as a reading only if that view showed the counter.

**Fix.** Each `new.x` is followed back through every statement that may fire the trigger, insert or update, to the client's statement or a table's trigger. None of the 384 cases loses an addition now, and 12 recounts that were refused are taken.

**Test.** `TestAnAdditionIsNotTakenForARecountThroughAViewThatHidesTheCounter` in intent_test.go. It fails without the fix with "[[101]], want refused".

**Cost.** Those statements are refused. A value that has been stored in another table is not followed, so a trigger that copies it to the counter recounts.

**Attempts to break it.** An independent check passed a reading on through a view's `DELETE` trigger, an insert into a second view, a row value, `WITH` and `FROM`, an alias, and a column that is set twice. All seven were refused, and a plain recount was taken. A value that is stored in another table does not read the column, so docs/schema.md does call that a recount.

# view-hides-counter-intent: through a view, an addition was saved as a recount, and a recount as nothing

**Status:** fixed.

**How it showed.** With another device's earlier addition of 10 to 100, `INSERT INTO a_view SELECT id, n + 1 FROM t` gave 101, and `UPDATE a_view SET
n = 100` gave 110. A trigger that was left by a `RAISE(IGNORE)` in a view made the next row's `n = n + 1` a recount.

**Cause.** Only an update of a view was followed into its trigger. A trigger that passes every column on looked like an ORM that saves a row back,
whatever the client had set. And a `RAISE` in a view does not announce that it leaves the trigger, so the trigger's `SET` was taken for the client's.

**Fix.** The rows of an insert into a view are checked for a reading of the counter, as those of an insert into its table are. Columns that a view's
trigger only passes on do not count towards a row that is saved back. A trigger that writes, and names a view that has `RAISE`, is refused.

**Test.** `TestAViewPassesOnWhatItsClientMeansOfACounter` and `TestATriggerCannotBeLeftUnnoticed` in intent_test.go fail without the fix with
"[[101]], want refused", "[[110]], want [[100]]" and "[[110] [101]], want refused".

**Cost.** Those statements are refused. A counter's value that has passed through another table, or an earlier statement, is still a recount, as
docs/schema.md says.

**Attempts to break it.** An independent check tried triggers that set a row of values, replace, or update for an insert, a `WITH`, and a
`RAISE` in a view that `WHEN` reads. Those held. A second trigger on the way did not, nor did one that computes another column: see
[second-view-hides-counter-intent](second-view-hides-counter-intent.md).

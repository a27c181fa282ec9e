# null-addition: two resets of 40 under REPLACE gave -40

**Status:** fixed.

**How it showed.** Two devices each ran `UPDATE OR REPLACE supplies SET quantity = quantity + NULL`. Each showed 0, and -40 once they had synced.

**Cause.** The statement was classed as an addition from its text. `REPLACE` then put the default in place of NULL, and the difference was saved as
the amount.

**Fix.** Where `REPLACE` may apply, by the statement, by one that fires it or by the column's own conflict clause, the new total goes through a
function that refuses NULL for an addition.

**Test.** `TestAddingNullDoesNotSubtractTheTotal` in intent_test.go. Without the fix it fails with a counter of -40. The first reproduction now
passes.

**Cost.** None known.

**Attempts to break it.** An independent check only read it, with triggers and upserts in mind, and found nothing.

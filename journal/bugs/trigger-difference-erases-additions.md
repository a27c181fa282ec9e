# trigger-difference-erases-additions: a view's trigger that works out a difference in one statement, and adds it in another, erases other devices' additions

**Status:** open.

**Found by** the work on [the rule for recounts](../recounts-say-so.md), which left this case.

**How it shows.** An app reads a row at 40. Another device's 4 arrive, and the app then saves the row by an insert into a view. The view's trigger stores `new.n - n` in a column, and adds that column to the counter in its next statement. The save is accepted, and both replicas show 40, not 44. By reading, an update of a view's computed column can do the same.

**Cause.** The guard refuses an amount that reads the counter in the statement that adds it. Here the amount has passed through a stored value, so it looks like any other addition.

**Why it is open.** No fix has been tried. The guard would have to follow values from one statement to the next, or refuse sound triggers too. Until then, pass a trigger the amount to add, and never a total.

**Test.** `TestBugATriggerThatAddsADifferenceInTwoStatementsErasesAnAddition` in internal/testing/acceptance/rows.

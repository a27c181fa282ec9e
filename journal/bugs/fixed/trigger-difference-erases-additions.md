# trigger-difference-erases-additions: a view's trigger that worked out a difference in one statement, and added it in another, erased other devices' additions

**Status:** fixed.

**Found by** the work on [the rule for recounts](../../recounts-say-so.md), which left this case.

**How it showed.** An app read a row at 40. Another device's 4 arrived, and the app then saved the row by an insert into a view. The view's trigger stored `new.n - n` in a column, and added that column to the counter in its next statement. Both replicas showed 40, not 44. An update of a view's computed column did the same, with `n = n + new.total - old.n`.

**Cause.** The guard refused an amount that read the counter in the statement that added it. An amount that had passed through a stored value looked like any other.

**Fix.** For a write to a view, the plan follows the client's plain values and the present count through every statement that the write may fire. If both can reach what is added to a counter, the write saves the row back, and so may not change the count.

**Test.** `TestATriggerCannotTurnASavedTotalIntoAnAddition` and `TestATriggerThatReadsTheCountMayStillAddAnAmount` in internal/testing/acceptance/rows. `TestOnlyARecountErasesAnAddition` in internal/testing/differential now draws seven such triggers, and passed on 400 seeds.

**Cost.** A sound trigger whose amount depends on both, such as one that takes `min(new.wanted, old.n)`, is refused too. Its condition belongs in a `WHERE`. The work is done once for each plan, and only for a view whose triggers set a counter.

**Left open.** [Some sound amounts are refused](../star-view-amounts-refused.md), and [a difference in the client's own statement gets through](../view-amount-erases-additions.md).

# past-view-model-holds-outsider: the check's model counted an operation outside a past view as live for a cause's term

**Status:** fixed.

**Found by.** The outside check, `scenarios -seed 14001`, at e5d8aa63.

**How it showed.** One of 158 past views differed from the model (P44). A counter was 39 on the replica, and 54 in the model.
An insert in `at` had a cause whose term named an operation that was in `from`, but not in `at`.

**Cause.** It was a fault of the check, and the replica was right. The judge gives its model the operations that are only in `from` without their changes, so that their barriers count.
The model took those to be held, and so live for a term. The engine counts all that is outside `at` as cancelled, whatever its verdict today. protocol.md did not say what a view holds.

**Fix.** The judge marks those operations, and the model does not count them as live for a term. protocol.md now says that a past view holds only the operations of its `at`.
The engine is unchanged. The same record passes under the mended model, in all 158 views.

**Test.** `TestAViewHoldsOnlyTheOperationsOfItsAtForATerm` in check/judge/view_test.go fails without the fix.
`TestACauseCountsNothingOutsideAPastViewAsLive` in pastview_test.go holds the engine to the same rule.

**Cost.** None.

**Attempts to break it.** An independent check tried the other explanation, that the engine's view depends on today's verdicts or on an earlier view. The second test is that experiment.
The view has the same rows before and after a revocation cancels the named operation, in either order of arrival, and after each of three other views.
The test fails if the engine is altered to count the operations of `from` as live.

# moved-row-blames-parent: a task that a thief had moved never regained its assignments

**Status:** fixed.

**How it showed.** A thief pointed a task at a shelter that had been honestly deleted, and a coordinator typed the task in again.

**Cause.** A cause was one operation. The task was hidden by the move and the delete together, and the fold blamed the move only if it had come in a step of its own.

**Fix.** The cause names both: the move must be live, and so must the delete. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestATaskThatAThiefMovedGetsItsAssignmentsBack` in theft_test.go. It fails without the fix with `got [], want [["t" "vera"]]`. The first reproduction now passes.

**Cost.** See [stamps and theft](../../stamps-and-theft.md#what-it-costs).

**Attempts to break it.** An independent check had the thief move the task 8 times. If an honest cascade had removed it before, its old assignments come back: [retyped-row-inherits](retyped-row-inherits.md). The searches are in [Stamps and theft](../../stamps-and-theft.md#the-searches).

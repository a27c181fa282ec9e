# retyped-parent-wrong-cause: revoking a thief did not restore the supplies of a shelter that had been typed in again

**Status:** fixed.

**How it showed.** The coordinator who typed it in had taken the thief's delete in one step with older writes to that row.

**Cause.** The fold remembered what it blamed for each hidden row. That depended on the batches, and could be an earlier honest delete or an earlier revocation.

**Fix.** The fold keeps no blame. An insert after a delete needs no cause, and any other cause is worked out from the rows' present state. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestChildrenComeBackHoweverTheRetyperHeardOfTheDelete` in theft_test.go. It fails without the fix with `got [], want [["water" 40]]`. The first reproduction now passes.

**Cost.** See [stamps and theft](../../stamps-and-theft.md#what-it-costs).

**Attempts to break it.** An independent check ran the first reproduction and the judge, and read the writer for state that outlives a step, of which there is none. Causes that end too little were found: [retyped-row-inherits](retyped-row-inherits.md). The searches are in [Stamps and theft](../../stamps-and-theft.md#the-searches).

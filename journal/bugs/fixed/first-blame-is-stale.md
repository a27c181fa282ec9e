# first-blame-is-stale: with two thieves, one order of revocations hid children for good

**Status:** fixed.

**How it showed.** Two stolen keys each deleted a shelter. One was revoked, the shelter was typed in again, and the other was revoked.

**Cause.** The fold kept its first blame after that operation was cancelled, and the writer fell back on its own grant.

**Fix.** The fold keeps no blame. A cause lists each live write that ends the reference, as alternatives. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestChildrenComeBackWhicheverThiefIsRevokedFirst` in theft_test.go. It fails without the fix with `got [], want [["water" 40]]`. The first reproduction now passes.

**Cost.** See [stamps and theft](../../stamps-and-theft.md#what-it-costs).

**Attempts to break it.** An independent check ran the first reproduction and the judge, which revokes and reinstates two thieves in any order. No children stayed hidden. Two thieves can make one come back: [retyped-row-inherits](retyped-row-inherits.md). The searches are in [Stamps and theft](../../stamps-and-theft.md#the-searches).

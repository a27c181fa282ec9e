# free-checks: a liar had signatures checked without end, at no charge

**Status:** fixed.

**How it showed.** It parked 600 badly signed records behind one operation, and pushed that again and again. 901,500 signatures were checked in a minute.

**Cause.** Each push woke the children, which were checked, and were queued again at no charge when the parent was withdrawn.

**Fix.** An entry may be pushed only once ([empty-pushes](empty-pushes.md)). And a check that was in vain since a parent was withdrawn is charged to the link
that sent the parent, so listing the parent many times gains nothing either.

**Test.** `TestRecordsAreNotCheckedAgainAndAgainAtNoCharge` in internal/testing/sim/isolation_test.go. It fails without the fix with "signatures checked in
vain". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran a liar that lists the parent afresh five times a second, and pushes it for each new entry: see [the sieges](../../sieges.md). It had about 11,000 signatures checked in a run, which is within
a key's burst, and delayed no honest write. Each fresh key has a burst of its own, so what bounds strangers in all is how often they may link. That was only read.

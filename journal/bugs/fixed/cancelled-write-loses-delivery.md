# cancelled-write-loses-delivery: after a thief's revocation, honest deliveries of 500 and 20 showed as 20

**Status:** fixed.

**How it showed.** A stolen phone entered an item and was revoked. Two volunteers who were apart then each recorded a delivery of that item.

**Cause.** An insert recounted its counters if the row had had any write, even a cancelled one. The later recount erased the other insert and the additions after it.

**Fix.** An insert always adds. The fold makes the first such addition after a live ending a recount. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestConcurrentDeliveriesAddUpWhateverAThiefEntered` in theft_test.go. It fails without the fix with `got [["water" 20]], want [["water" 520]]`. The first reproduction now passes.

**Cost.** See [stamps and theft](../../stamps-and-theft.md#what-it-costs).

**Attempts to break it.** An independent check had the thief write to the planted row 300 times, which lost the delivery again: [long-history-fakes-cause](long-history-fakes-cause.md), now fixed. A run at b834b71 showed that the fix also caused [reused-key-inherits-children](reused-key-inherits-children.md). The searches are in [Stamps and theft](../../stamps-and-theft.md#the-searches).

# subscribe-shares-kept-rows: a Go subscriber that changed its answer spoiled the next difference

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** After a caller had sorted or overwritten an update's rows, the next update removed and added rows that had not changed.

**Cause.** The subscription kept, for comparing, the slices that it had handed out.

**Fix.** The caller gets a copy.

**Test.** `TestASubscriberMayChangeItsAnswer` in acceptance/calls.

**Cost.** One more allocation for each row of an update. Texts and blobs are not copied.

**An independent try at breaking it.** The caller swapped the values of an update's added rows; the next answer and difference were right.

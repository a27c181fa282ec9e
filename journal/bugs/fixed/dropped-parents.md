# dropped-parents: two honest replicas on one good link took 41 to 49 s over 20,000 operations

**Status:** fixed.

**How it showed.** A live key's operations each named a later piece of a revoked key's chain, which the reader had passed over and dropped.

**Cause.** Only full forms had their gaps asked for together. A record's were known only while it was assembled, so each took a round trip of its own, and had
all its descendants checked again.
And a record whose parent was forgotten while it waited for its prev found that out only once its prev had come.

**Fix.** The dropped parents of the records that wait behind the head are noted when those are checked, and are asked for in the same request. The answer is
kept for the walks that follow.
When one record turns out to have lost a parent, all that wait on its link are searched again, so that their full forms are pulled together.

**Test.** `TestPassedOverParentsDoNotCostARoundTripEach` in internal/sync/engine/ancestors_test.go. It fails without the fix with "two honest replicas took". It
is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran random histories in which live writes and cancelled branches descend from each other, with liars beside the honest link: see [slow-ancestors](slow-ancestors.md). Those have a few thousand operations, so they try the order of arrival, and not the size.

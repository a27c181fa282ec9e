# many-heads-without-their-grant: a new volunteer's 600 writes take minutes to arrive if the list leaves their grant out

**Status:** open.

**How it showed.** As in [head-without-its-grant](head-without-its-grant.md), a coordinator's device was restored from a backup, and enrolled a volunteer. The
volunteer wrote 600 times. Between two honest replicas with a round trip of 100 ms, those took up to 171 s to arrive, where one write takes 3 to 14 s. Nothing
is lost.

**Cause.** By reading, the list is opened strictly only once it no longer lags, and each write that lacks its grant is first fetched in full and passed over.
That was not confirmed by a trace.

**Fix.** None. Opening strictly at the first such write, while the list still lags, cured two of the six slow cases, and made one slower, so it was not kept.
Reopening a lagging list also risks one that never gets to its end.

**Test.** `TestBugManyWritesWhoseGrantWasLeftOutTakeMinutes` in internal/testing/sim/bug_many_heads_without_their_grant_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

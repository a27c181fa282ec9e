# liars-quota-grows: a lying member can have cancelled branches stored again and again, where once is promised

**Status:** open.

**How it showed.** A member offers an invalid operation with a thousand branches of a revoked key behind it. Its peer stores 256, and 256 more after two minutes: ten times the quota in a day.
If each branch makes a grant, all are stored at once. A liar who withholds the last parent is never found out, and can do that again. The branches change no table, and are not passed on.

**Cause.** Both came with the fix of [exempt-loans-stall](fixed/exempt-loans-stall.md). A valid operation may have any number of branches behind it that are exempt from the parent rule, and must arrive.
Until its last ancestor has come, its link looks just like a liar's that will withhold that one. An operation is validated against the log, so its ancestors must be stored first, and the log never gives one back.

**Fix.** None. A fixed quota was built first, and it split honest replicas for good, which is worse. While ancestors are stored for good before the verdict, any quota either refuses a valid operation or grows.
A cure has to judge the operation against a scratch copy of the log, which can be thrown away, or take leftovers out of the log. Neither was built.

Since [late-marks](fixed/late-marks.md) no single valid operation is known to need the timed raise, so an independent check took it out. The first test below then passed, and so did those of exempt branches. But a member
whose walks had been cut off, and whose operations were lost, had its next valid operation refused for good (`TestAQuotaThatAbandonedWalksHaveFilledRefusesNothingForEver` in internal/testing/liar/carry_test.go).
On the link that member is just like a liar who withholds a parent, so the raise was put back. To lend beyond the quota only when the whole past is in the cache would serve short walks, and not one that is larger than the cache. That was not built.

**Test.** `TestBugALiarThatWaitsGetsItsQuotaAgain` and `TestBugBranchesThatMakeGrantsCountAgainstNoQuota` in internal/sync/engine/bug_liars_quota_grows_test.go are expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

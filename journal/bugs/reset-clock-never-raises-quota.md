# reset-clock-never-raises-quota: a replica whose clock starts at the same time in every short run can refuse a valid operation for good

**Status:** open.

**How it showed.** A reader whose quota of loans was full ran 30 times for 20 s. Its clock began at the same time in each run, as on a device with no battery for it. It took nothing more from its only peer.

**Cause.** The fix of [short-runs-never-raise-quota](short-runs-never-raise-quota.md) measures the wait for a raise by the clock, from a saved time. Such a clock never gets far from that time. One run that lasts for the whole wait, which is two minutes at first, ends it.

**What was tried.** No fix has been built. One would save how long the account has waited, and so write `loans` in runs that add no loan. A raise at every start would bring back [restart-renews-loans](restart-renews-loans.md).

**Test.** `TestBugAClockThatIsResetKeepsAFullQuotaFromBeingRaised` in internal/sync/engine/bug_reset_clock_never_raises_quota_test.go.

# reset-clock-never-raises-quota: a replica whose clock starts at the same time in every short run can refuse a valid operation for good

**Status:** fixed.

**Found by.** An independent check of the fix of short-runs-never-raise-quota, on a simulated network.

**How it showed.** A reader whose quota of loans was full ran 30 times for 20 s. Its clock began at the same time in each run, as on a device with no battery for it. It took nothing more from its only peer.

**Cause.** The fix of [short-runs-never-raise-quota](short-runs-never-raise-quota.md) measures the wait for a raise by the clock, from a saved time. Such a clock never gets far from that time. One run that lasts for the whole wait, which is two minutes at first, ends it.

**Fix.** An account keeps how long it has waited, as the sum of the clock's steps forward from one refusal to the next. A run in which it is refused counts for a second at least.
The sum is saved at a run's first refusal, and whenever that run's part has grown by an eighth, also if the replica has nothing else to save. A clock that is set back no longer ends the wait.

**Test.** `TestAClockThatIsResetDoesNotKeepAFullQuotaFromBeingRaised` in internal/sync/engine/ancestors_test.go is the reproduction. `TestEachRunCountsTowardsARaise` and `TestALongWaitIsSavedSeldom`
in internal/sync/backfill hold the bounds, and `TestAnIdleReplicaSavesItsWaitForARaise` in internal/node holds the save.

**Cost.** An fsync of `loans` each time that a wait is saved, which is about 20 times in the first two minutes, and about a hundred in a run of a year. A clock that leaps forward in each run still ends the wait, as it did.

**Attempts to break it.** None yet.

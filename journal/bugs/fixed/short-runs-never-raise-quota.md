# short-runs-never-raise-quota: a replica that never ran for two minutes could refuse a valid operation for good

**Status:** fixed.

**How it showed.** A reader whose quota of loans was full ran three times for 30 s, an hour apart, as one does that only ever runs `sync`. It took nothing more from its only peer.

**Cause.** The fix of [restart-renews-loans](restart-renews-loans.md) saved the loans, but not the wait for a raise, which began again at each start. Until then a start had emptied the quota.

**Fix.** The wait counts from when the account last had room, and that time is saved with the loan. A clock that has been set back by more than the wait ends it too.

**Test.** `TestShortRunsDoNotKeepAFullQuotaFromBeingRaised` in internal/sync/engine/ancestors_test.go. It fails without the fix with "after three runs the reader holds 258 operations of 386".

**Cost.** The file `loans` has eight more bytes for each account.

**Attempts to break it.** An independent check gave a reader an operation that needs two raises, in runs of 20 s. It had it after 15 runs that were 25 s apart, and after three with a clock that went back an hour each time.
With a clock that started at the same time in each run it never did: see [reset-clock-never-raises-quota](reset-clock-never-raises-quota.md).

# restart-renews-loans: each restart of a replica lets a liar have its quota of branches stored again

**Status:** open.

**How it showed.** A member offered an invalid operation with a thousand cancelled branches behind it. After three starts the replica held three quotas of them. They change no table, and the liar cannot cause the restarts.

**Cause.** The loans of [branch-flood](branch-flood.md) are counted in memory.

**Fix.** None. Counting a chain's leftover tips at the start was thought through. The log does not say who brought them, so they would be charged to honest links too, and one liar could then hold those up.
The accounts would have to be saved in a file of the folder, which was not built.

**Test.** `TestBugARestartRenewsALiarsQuota` in internal/sync/engine/bug_restart_renews_loans_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

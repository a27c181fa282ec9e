# policy-change-stalls: writes wait while the ledger reads the rows that a policy change bars

**Status:** open.

**How it showed.** `go test ./internal/testing/hostile -run none -bench WritesWait -benchtime 1x` cancels 500,000 rows in three ways. In one run on an overloaded machine, the longest honest write took 0.12 s during the revocation and the suspension, and 3.5 s during the policy change. An earlier run gave 1.0 s.

**Cause.** This is what [stalled-writes](stalled-writes.md) left. The tables are revised on a copy, but the ledger judges every concurrent row change under the step's lock, both to foresee the change and to save it.

**Fix.** None was built. The judging can run on any goroutine, and could go into the copy of [many-grants](many-grants.md). Its result would then have to be carried over to a change that is saved later, with other concurrent writes, and a slip there would split replicas.

**Test.** `TestBugForeseeingAPolicyChangeTakesNoMoreForMoreRows` in internal/core/ledger/bug_policy_change_stalls_test.go is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.

# spent-barred: the column `spent` differed between replicas

**Status:** fixed.

**How it showed.** Two replicas with the same history and hash showed 0 and 247 for one grant. The second held a leftover that a policy change had barred.

**Cause.** A grant's account knows only of the verdicts by grants.

**Fix.** A view subtracts the writes that only a policy change cancels. `TestRandomHistories` now compares spending with the model's after schema changes too.

**Test.** `TestSpendingLeavesOutBarredWrites` in internal/core/ledger/policy_test.go. It fails without the fix with "the grant had spent ..., and with a barred leftover has spent ...". The first reproduction now passes.

**Cost.** The first read of `spent` after a change of verdicts goes through the barred writes once.

**Attempts to break it.** An independent check ran a policy change, one allowed write and two barred ones, with and without a revocation that cancels one of those too, in 20 random orders each, with reads and restarts in between. `spent` always came out the same.

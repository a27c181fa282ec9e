# spending-wraps: an overflow made an operation's validity depend on what else was held

**Status:** fixed.

**How it showed.** With allowances near 1,000,000 GB and 30,745 branches, one replica accepted an overspend that another refused.

**Cause.** `Account.Total` sums every branch, is used as an upper bound, and wrapped at 2^64.

**Fix.** It saturates.

**Test.** `TestAnOverspendIsInvalidWhateverElseIsHeld` in internal/core/ledger/check_test.go, which also restarts. It fails without the fix with "got error <nil>". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read the other sums of costs, and submitted one operation with 4,096 grants of the largest allowance. Its cost did not wrap, and it was refused. `Account.Live` can still wrap, but `checkAllowance` does not read it.

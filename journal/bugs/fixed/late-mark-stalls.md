# late-mark-stalls: writes wait for a policy change that comes into force with a late mark

**Status:** fixed.

**How it showed.** The operation that fits the last mark of a policy change is not counted as one that revises verdicts. So what it cancels is not worked out on a copy. The wait was not timed.

**Cause.** Only barriers and fifth branches were foreseen. The same held for the mark of a revocation, which ends the wait for other branches, and brings back a suspended key's work.

**Fix.** An operation that fits an awaited mark counts as one that revises verdicts. It is not checked ahead of the log, and its effect is foreseen by the code that will judge it. So it is kept back, and worked out on a copy, like the barrier itself. It also waits for that barrier if the barrier is being kept back, and a barrier with marks is foreseen only once the window is in the log, so that the effect is foreseen in either order.

**Test.** `TestTheLastMarkOfAPolicyChangeIsForeseen`, which extends the first reproduction, and `TestTheMarkOfARevocationIsForeseen` in internal/core/ledger/foresee_test.go fail without the fix with "is taken for an ordinary one". `TestAnOperationThatFitsAMarkIsKeptBackAfterItsBarrier` in internal/history/costly_test.go holds the order. The random scenarios compare each such forecast with the outcome. The wait itself was not timed.

**Cost.** An operation that fits a late mark is admitted within a save, and not in a step.

**Attempts to break it.** An independent check took it out, and saw the two tests in the ledger fail as quoted, and that of the order with "the marked operation gets <nil>". Random histories with late marks were given to a ledger that worked them out on a copy, and to one that did not. They differed, which is fixed as [copy-keeps-false-mark](copy-keeps-false-mark.md). The wait was still not timed.

# failed-read-panics: a failed read of the log could panic or hang a call, or falsify its answer

**Status:** fixed.

**Found by.** The outside check's `TestRaise`, once, and then [the searches that fail each read](../../failed-reads.md).

**How it showed.** The check saw "index out of range" in an HTTP handler, and did not keep the stack. The searches found four faults:

- Saving a revocation panicked with "index out of range" in `dropUnwanted`, on its caller's goroutine.
- The search for the parent rule widened itself until it divided by zero.
- The dry run of a proposal never ended, under both of the node's locks.
- `tidewatch_grants` gave a wrong `spent`, with no error.

**Cause.** Each went on with the zeros of a failed look-up.

**Fix.** Each now stops at the log's error. The check keeps and prints whole stacks.

**Test.** `TestNoFailedOrInterruptedReadCausesAPanicOrAWrongAnswer` in internal/node, `TestNoFailedReadOfTheLogCausesAPanicOrASave` in internal/core/ledger, and `TestAPanicIsKeptWithItsWholeStack` in check/agent.

**Cost.** None.

**What is not known.** The first of the four fits what the check saw, and so does [second-revoker-crashes-replica](second-revoker-crashes-replica.md). Without the stack, neither can be shown to be that panic.

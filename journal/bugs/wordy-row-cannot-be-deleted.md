# wordy-row-cannot-be-deleted: a row just within its full-text budgets can be neither deleted nor shortened

**Status:** open.

**Found by.** An independent check that attacked the fix of [fulltext-row-stops-every-replica](fulltext-row-stops-every-replica.md), on real processes.

**How it showed.** A table had four indexes of 31 prefixes each, and a member who had not heard of them wrote 54,000 different words. On a busy machine, deleting or emptying that row ended with `timeout`.

**Cause.** By reading, the budget bounds memory and not time. A client's statement does each index's work on its private copy, within its ten seconds, although the fold does that work again.

**Fix.** None has been built. Left to try: bring a private copy's index up to date only when the transaction searches it.

**Test.** `TestBugADeleteRedoesTheIndexingOfAWordyRow` in internal/store/sandbox/bug_wordy_row_test.go is expected to fail. It counts that needless work, since the timeout itself depends on the machine.

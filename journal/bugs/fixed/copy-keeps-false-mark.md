# copy-keeps-false-mark: a replica that had worked out a late mark on a copy had other heads than its peers

**Status:** fixed.

**How it showed.** A mark came after its revocation, and its effect was worked out on a copy, as [many-grants](../many-grants.md) does for very many grants. When the work on that chain was cancelled later, this replica kept some of it in its history, and wrote on top of it, while others did not. A search that gave the same operations to one ledger that used copies and one that did not found a difference in 155 of 400 histories.

**Cause.** A foreseen mark is represented by its operation's prev. The state counted that prev as marked, and never took this back. From the code, it could also take away a true mark of the prev's.

**Fix.** Only an operation that is in the log and fits a mark is counted as marked (`putMarked` in authority/enact.go). The same search then found no difference in verdicts, authority hash, heads, marks or accounts, in 19,813 uses of a copy, 961 of them with marks.

**Test.** `TestAMarkThatIsWorkedOutOnACopyLeavesTheSameHistory` in internal/core/ledger/speculate_test.go. It fails without the fix with "the heads are [3 8], and [8] at a replica that made no copy".

**Cost.** None known.

**Attempts to break it.** An independent check read it: an operation fits only one mark, so clearing the old position cannot take away another mark's. The ledger's random histories that use copies still agree with the model. No new search was written.

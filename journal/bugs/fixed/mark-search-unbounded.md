# mark-search-unbounded: the parent rule's search for a mark took no account of its budget

**Status:** fixed.

**How it showed.** With 4,096 revocations that had marks, one call of `Check` decoded them all for a forked parent, under the lock that writes need. A thief can make many more.

**Cause.** Only the search of the past was charged to the budget.

**Fix.** Each barrier is charged by its number of marks, and the search goes on where it stopped (`ledger/parents.go`).

**Test.** `TestTheSearchForAMarkIsDoneInParts` in internal/core/ledger/parents_test.go. It fails without the fix with "want the operation has not been judged yet".

**Cost.** None known.

**Attempts to break it.** An independent check put the marks that matter first, last and on either side of a call's budget among 4,096 revocations, and added a revocation between any two calls. The operation was found valid each time, in 11 to 23 calls.

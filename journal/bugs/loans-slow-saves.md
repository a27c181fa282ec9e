# loans-slow-saves: a thief with many puppets can slow a replica's saves by enlarging the file `loans`

**Status:** open.

**How it showed.** With 16 full quotas, one more loan had 263 KB written before the next save. With accounts that were filled directly, on a busy machine, encoding and writing the file took 82 ms for 65,536 loans, and 1.3 s for a million.
It has not been run with a liar on a link. Each loan takes a cancelled operation that is stored, and each 256 of a chain take another puppet.

**Cause.** The fix of [restart-renews-loans](restart-renews-loans.md) writes all the accounts before any save that follows a new loan, and local writes wait for that. A loan whose child never comes stays for good.

**What was tried.** No fix has been built. One would append the accounts that have changed, and write the file afresh only once it has doubled. That changes the folder's format.

**Test.** `TestBugOneMoreLoanHasAllOthersSavedAgain` in internal/sync/backfill/bug_loans_slow_saves_test.go.

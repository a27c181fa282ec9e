# loans-slow-saves: a thief with many puppets can slow a replica's saves by enlarging the file `loans`

**Status:** fixed.

**Found by.** An independent check of the fix of restart-renews-loans, by reading, and then with accounts that were filled directly.

**How it showed.** With 16 full quotas, one more loan had 263 KB written before the next save. With accounts that were filled directly, on a busy machine, encoding and writing the file took 82 ms for 65,536 loans, and 1.3 s for a million.
It has not been run with a liar on a link. Each loan takes a cancelled operation that is stored, and each 256 of a chain take another puppet.

**Cause.** The fix of [restart-renews-loans](restart-renews-loans.md) writes all the accounts before any save that follows a new loan, and local writes wait for that. A loan whose child never comes stays for good.

**Fix.** The file is a log of changes. A save appends one batch, with the loans that are new or have been replaced. Only a start writes the file whole. A torn or damaged batch loses only itself and those after it.

**Test.** `TestOneMoreLoanIsSavedWithoutAllTheOthers` in internal/sync/backfill/saved_test.go is the reproduction. The test beside it restores from saves that are torn.

**Cost.** The file's format has changed. It grows until the next start, by at most about 200 bytes for each loan, each of which is an operation in the log. A start that finds open loans makes two more fsyncs.

**Attempts to break it.** An independent check killed a replica seven times while it fetched 1,600 cancelled operations on four branches, and tore, flipped, extended and emptied `loans` between the runs. It started each time, and came to agree with its peers; no quota was filled, and no save was timed.

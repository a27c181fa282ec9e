# default-cut-drops-held-work: the default cut silently cancelled held work that another revocation had cancelled for the moment

**Status:** fixed.

**Found by.** An independent check of the core promises, on real processes.

**How it showed.** A lead who had not seen a volunteer's three writes revoked it. The founder, who held them, revoked it anew with the default cut, and withdrew the lead's revocation. The writes did not come back, and neither the dry run nor a warning had said so.

**Cause.** The default cut went back past every leftover, so as not to carry those to other replicas. Cuts intersect, so it went on cancelling them once the first revocation was gone.

**Fix.** The default cut is the tips of all that the replica holds, leftovers included, as `since` and `keep_through` already had it. What a suspension has cancelled is still left out, with its warning. That caused [default-cut-carries-cancelled-work](default-cut-carries-cancelled-work.md), so such a cut is now refused, and the revoker chooses.

**Test.** `TestTheDefaultCutNeitherCarriesNorDropsWorkThatAnotherRevocationHasCancelled` in internal/core/ledger/revoke_test.go has a withdrawal and a revoker who falls. Without the fix its first form failed with "cancelled: [5 6 9], want [9]".

**Cost.** A cut can keep only what it names, so such a revocation descends from or marks cancelled work, and every replica then stores that: at most four branches in each partition. To repeat a thief's revocation without that, repeat its cut too. A proposal with such a cut can be reviewed and submitted only where those operations are held.

**Attempts to break it.** An independent check revoked a key a second time with the default cut, with groups and without, and a follower that got the revocation without the marked leftover kept the right rows and went on writing. But a bystander came to store all 50 of a thief's cancelled writes, with no warning, which it did not before the fix and which P118 rules out.

# one-branch-many-loans: a valid operation that named 17 operations of one branch never crossed a lone link

**Status:** fixed.

**How it showed.** A revoked key had forked once. A member's write named 31 operations of one of its branches, whose ids were chosen so that a walk meets the earliest first.
A replica with one peer never took that write. Any member could do this with a revoked volunteer's key.

**Cause.** The quota that came with the fix of [branch-flood](branch-flood.md) was meant for branches, and counted operations.

**Fix.** A loan replaces any that is earlier on its branch, since that is in its past.

**Test.** `TestManyParentsOnOneBranchAreOneLoan` in internal/sync/engine/ancestors_test.go. It fails without the fix with "not within 30s".
`TestLoansOnOneBranchAreNoLie` in internal/sync/backfill/backfill_test.go has another link bring the operations in between.

**Cost.** None known.

**Attempts to break it.** An independent check sent 200 random histories over a lone link. In each a revoked key had 200 operations on up to
three branches, and one more on a fourth. A write named 27 of the 200 at random, and up to three cancelled operations that each named 20. Every write arrived
within 30 s, whether or not the sender knew of the revocations.

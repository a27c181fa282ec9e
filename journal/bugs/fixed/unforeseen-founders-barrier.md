# unforeseen-founders-barrier: a barrier on a founder's fifth branch was foreseen to do nothing

**Status:** fixed.

**How it showed.** Seed 1133 of the random scenarios found that a revocation had another effect than had been foreseen. A large one would so not have been worked out on a copy.

**Cause.** A fifth branch was taken to bring about only proofs, which cancel it. Nothing suspends the founders' grant.

**Fix.** Such a barrier is foreseen as any other is (`ledger/foresee.go`).

**Test.** `TestABarrierOnAFoundersFifthBranchIsForeseen` in internal/core/ledger/foresee_test.go. It fails without the fix with "a revocation is not foreseen to cancel the write". The seed now passes.

**Cost.** None known.

**Attempts to break it.** An independent check compared what was foreseen with what happened to a write, when the fifth branch was a withdrawal, a grant, a revocation under the founder's own lead's grant, and one under both grants. They agreed.

# stalled-writes: a suspension or a policy change over 500,000 rows stopped every write for 14 s

**Status:** fixed.

**How it showed.** With 500,000 rows to cancel, the longest honest write took 0.05 s during a revocation, 13.9 s during a suspension and 13.2 s during a policy change.

**Cause.** Only row changes, revocations and withdrawals were kept back while their work was done on a copy of the tables.

**Fix.** The ledger now foresees what a fifth branch, a proof or a policy change would cancel (`ledger/foresee.go`), and the history keeps those back like a revocation. The ledger makes a proof by itself when a fifth branch comes, so a proof and the chain that it accuses wait for each other.

**Test.** `TestALargeSuspensionOrPolicyChangeIsAppliedSpeculatively` in internal/node/speculation_test.go, which fails without the fix with "0 speculations were adopted, want 1", and `TestAProofThatIsKeptBackHoldsUpTheChainThatItAccuses` in internal/history/proof_test.go. The first reproduction is now `go test ./internal/testing/hostile -run none -bench WritesWait -benchtime 1x`. On a busy machine it gave 0.05 s, 0.06 s and 1.0 s.

**Cost.** A large suspension or policy change shows only when its work is done, and writes made meanwhile are concurrent with it. Writes still wait while the ledger reads the writes that a policy change bars.

**Attempts to break it.** An independent check ran a barrier on a founder's fifth branch, which was not foreseen and is fixed as [unforeseen-founders-barrier](unforeseen-founders-barrier.md), and a late mark, which is fixed as [late-mark-stalls](late-mark-stalls.md). A random scenario found that joint bars were not foreseen, which is fixed as [unforeseen-joint-bar](unforeseen-joint-bar.md). Another ran the benchmark again, and what is left of the policy change's wait is open as [policy-change-stalls](policy-change-stalls.md).

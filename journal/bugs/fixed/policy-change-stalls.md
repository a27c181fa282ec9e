# policy-change-stalls: writes wait while the ledger reads the rows that a policy change bars

**Status:** fixed.

**How it showed.** `go test ./internal/testing/hostile -run none -bench WritesWait -benchtime 1x` cancels 500,000 rows in three ways. In one run on an overloaded machine, the longest honest write took 0.12 s during the revocation and the suspension, and 3.5 s during the policy change. An earlier run gave 1.0 s.

**Cause.** This is what [stalled-writes](stalled-writes.md) left. The tables were revised on a copy, but the ledger judged every concurrent row change under the step's lock, both to foresee the change and to save it.

**Fix.** If a policy change, or the mark that brings one into force, would have more than 512 KB of allowance's worth of operations read, that is done in the speculation, on another goroutine. So it is for a proposal that is submitted or reviewed. No verdict is carried over from there, since verdicts depend on what else has come. The ledger is handed only facts that never change: which saved operations are no ancestors of the change, and whether some versions affect or forbid a saved write (`ledger/findings.go`). It then judges as before, and reads only the writes that have no answer. The answers are ignored if another version has taken the change's number.

**Test.** `TestTheRowsThatAPolicyChangeBarsAreNotJudgedUnderTheLock` in internal/core/ledger/speculate_test.go has the first reproduction, and also measures the save. If the answers are not handed over, it fails with "saving it allocates 26595152 bytes, and a revocation of the same writes 565736". `TestWhatWasReadForOnePolicyChangeIsNotUsedForAnother` holds the numbering, and `TestRandomHistories` now speculates on policy changes too, and compares with the model. The benchmark above now gave 0.15 s, in one run on a less busy machine.

**Cost.** Such a change is saved later, even if it bars nothing. The save still reads the record of each operation that it cancels, for its parents, as a revocation's does. The rows are still judged under the lock if another schema change overtakes the speculation, or if the change passes unexamined in a backlog of barriers.

**Attempts to break it.** An independent check sent two founders' concurrent policy changes against up to 150,000 rows, in ten runs with groups, kills and other orders of arrival. Every replica matched a model and a fresh import, and the slowest honest write took 0.38 s.

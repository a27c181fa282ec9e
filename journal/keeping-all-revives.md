# A revocation that keeps everything can cancel a third member's rows

**How it showed.** Seed 22 of `TestRandomHistoriesUnderRules1` fails in about one run of six. Runs of one seed differ, probably because generated keys are random. The test has been left as it is.

    go test ./internal/testing/scenario -run RandomHistoriesUnderRules1 -first 22 -seeds 1 -size 100 -count 20

A key with several grants has forked many times, and is revoked with `keep_all`. Three of its cancelled operations come back: a write, a withdrawal and a revocation.
That revocation cancels two writes of another member. The dry run lists all of this, and the ledger agrees with the slow model, so replicas do not split. But nothing refuses the cut.

**The likely cause, by reading.** A suspension is of one grant, and the proposed tips are of a whole chain. Keeping a live operation under one grant keeps its ancestors under the suspended ones.

**Tried.** Leaving cancelled operations out of the tips that an earlier revocation had kept, in `survivingOn`. It failed as often as before: 14 runs of 64.

**The options.** Refusing such a cut would leave no way to keep just what is live. Tips for each grant would change the list that programs hand back after a dry run.
So the list stays flat, and the planner reads it for each grant: a suspended grant's work comes back only if a tip is some of that work (`author/suspended.go`).
A cut by time or by name adds such a tip, and `keep_all` has none. The scenario `one-grant-suspended` fails without that rule, and seed 22 now passes 64 runs of 64.

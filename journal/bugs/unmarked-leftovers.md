# unmarked-leftovers: a tight cut, a policy change and a withdrawal lost old work for good

**Status:** fixed.

**How it showed.** A coordinator was revoked with too tight a cut, a policy was tightened, and the revocation was withdrawn. The coordinator's old task never came back.

**Cause.** The revocation had made the task a leftover. A policy change marked or named only the history's heads, so it was concurrent with every leftover, and barred it.

**Fix.** A policy change finds the leftovers that it would bar, and marks the last on each branch, or in the root names it as a parent (`ledger/migrate.go`). Leftovers that it permits stay where they are. If there are more than one operation can name, or they are on a suspended chain in the root, it spares those that arrived first, and the dry run and the answer warn of the rest.

**Test.** `TestATightCutLosesNothingToALaterPolicy` in proposal_test.go, which also checks a device that joins in between, and `TestAPolicySparesTheLeftoversThatItWouldBar` in internal/core/ledger/policy_test.go. The second fails without the fix with "cancelled: [5], want []". The first reproduction now passes.

**Cost.** The cancelled work that a policy change spares joins the history, so every follower of its partition stores it, a thief's included. That is at most what the drafter's replica already held.

**Attempts to break it.** None yet.

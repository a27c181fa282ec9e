# unmarked-leftovers: a tight cut, a policy change and a withdrawal lost old work for good

**Status:** fixed.

**How it showed.** A coordinator was revoked with too tight a cut, a policy was tightened, and the revocation was withdrawn. The coordinator's old task never came back.

**Cause.** The revocation had made the task a leftover. A policy change marked or named only the history's heads, so it was concurrent with every leftover, and barred it.

**Fix.** A policy change finds the leftovers that it would bar, and lists their ids in a new field (`ledger/migrate.go`). Neither it nor a change that follows it bars a listed operation. The list makes nothing wanted, so the leftovers stay out of the history. Beyond 16,384 of them, see [carried-leftovers](carried-leftovers.md).

**Test.** `TestATightCutLosesNothingToALaterPolicy` in proposal_test.go, which also checks a device that joins in between, and `TestAPolicySparesTheLeftoversThatItWouldBar` in internal/core/ledger/policy_test.go. The second fails without the fix with "cancelled: [5], want []". The first reproduction now passes. The list is held by `TestAPolicyCarriesInNoneOfWhatItSpares` and `TestAForkDoesNotPassForASparedWrite` in the same file, and by the random histories.

**Cost.** A schema change's encoding has a list of ids, of up to 512 KB, and its description has `spares`.

**Attempts to break it.** An independent check broke the first fix, which marked the leftovers or named them as parents. That made an honest write build on cancelled work, against a promise. And a replica that had never held them could not submit the proposal: it said "has not reached this replica; sync, and try again", though leftovers are never offered. The independent check wrote the list in its place.

A second independent check attacked the list. A spared write that came after a restart, and in 20 orders beside a concurrent change, got the same verdict each time (`TestASparedWriteMayArriveAtAnyTime`). A drafter who listed a write that it had signed in advance got past the signers: see [hidden-spares](hidden-spares.md).

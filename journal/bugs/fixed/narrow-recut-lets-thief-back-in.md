# narrow-recut-lets-thief-back-in: a recut of one scope or role let a revoked key back in

**Status:** fixed.

**Found by.** An independent check of moves and revocations.

**How it showed.** A stolen key had grants in two scopes. `recut --scope north` made its grant in the south live again, with the thief's work.

**Cause.** The plan ended only the chosen grants anew, and withdrew the whole of the old revocation.

**Fix.** The plan repeats the old revocation, with its old cut, for the other grants. And whatever a recut stages is refused if the key would then hold a grant that was not live before, such as one that the thief gave itself. See [judging an act by its outcome](../../acts-by-outcome.md).

**Test.** `TestARecutOfOneScopeLeavesTheOtherRevokedWithItsOwnCut` and `TestARecutOfOneRoleRevivesNoGrantThatTheThiefGaveItself` in internal/testing/acceptance/members.

**Cost.** Such a recut takes one more operation.

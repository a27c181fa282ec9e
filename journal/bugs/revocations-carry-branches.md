# revocations-carry-branches: a second stolen key that can revoke carries in a thousand branches with each revocation

**Status:** open.

**How it showed.** While [grant-ladder](grant-ladder.md) was being fixed. Each of 1,000 branches of a revoked coordinator's key enrols a puppet. A second revoked coordinator of that group revokes those grants, and a volunteer's write names that revocation. All are valid, and are stored.
The second key pays about 220 bytes of its allowance for each branch. The branches are cancelled, and change no table.

**Cause.** A revocation has as parents the operations that made its grants, and those in its cut, and the parent rule exempts them. An honest superior needs that in order to end a key's cancelled grants, wherever they were made, so that none comes back to life.

**Fix.** None yet. A revocation would have to name a cancelled grant by its id, role and scope, without descending from it, as a mark names an operation. That changes the format and the rules of liveness, and was not built.

**Test.** `TestBugARevocationCarriesInManyBranches` in internal/core/ledger/bug_revocations_carry_branches_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

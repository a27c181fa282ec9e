# revocations-carry-branches: a second stolen key that can revoke carries in a thousand branches with each revocation

**Status:** open in any database that began under rules 1, and fixed in the others.

**How it showed.** While [grant-ladder](fixed/grant-ladder.md) was being fixed. Each of 1,000 branches of a revoked coordinator's key enrols a puppet. A second revoked coordinator of that group revokes those grants, and a volunteer's write names that revocation. All are valid, and are stored.
The second key pays about 220 bytes of its allowance for each branch. The branches are cancelled, and change no table.

**Cause.** A revocation has as parents the operations that made its grants, and those in its cut, and the parent rule exempts them. An honest superior needs that in order to end a key's cancelled grants, wherever they were made, so that none comes back to life.

**Fix.** Under rules 2, the revocations and withdrawals on one branch of a key with an allowance may name 16 branches of any other key, in all. See [named-branches.md](../named-branches.md).
Rules 1 are frozen, and a liar can write under them in any database that began so. There the bound is still the revoker's allowance: 4,000 branches of 1 MB in the root of the flood schema for groups.

**What was tried first.** It was worse than first reported, since revocations could be stacked without paying: that is fixed as [revocation-ladder](fixed/revocation-ladder.md). For the rest, two rules were built. Each makes the test below pass, and each was taken out.

- No exemption for the operation that made a revoked grant.
- An exemption only if the revoker outranks the forker, who could bring those branches in by cuts anyway.

Under both, an honest coordinator could not revoke a volunteer to whom a fellow coordinator had made grants on five branches: its revocation was invalid. Leaving those grants out would let the key back in when a lead keeps one of the branches.
That is the worse bug, and `TestARevocationEndsGrantsOnFiveBranchesOfAnEqual` in internal/core/ledger/lineage_test.go now guards against it. While a revocation descends from what it revokes, the honest one and the thief's are the same bytes.

A revocation would have to name a cancelled grant by its id, role and scope, without descending from it, as a mark names an operation. That changes the format and the rules of liveness, and was not built. It would not lower what two such keys can store by much:
with no revocation at all, 250 puppets of the second key carried the same 1,000 branches in behind one write, four each, as docs/guarantees.md allows.

**Test.** `TestARevocationCannotCarryInManyBranches` in internal/core/ledger/named_test.go. The tests beside it name one branch at a time, by grants, cuts and withdrawals and behind puppets, and compare the ledger with the slow model.

**Cost.** A coordinator needs `--partial`, or a superior, to revoke a key that has cancelled grants on more than 12 branches of one granter.

**Attempts to break it.** Before the fix, an independent check measured this in the root, with the flood schema for groups and two stolen coordinators of one group, of which one is revoked. The other's allowance paid for 4,000 branches under rules 1, and for 19,000 under rules 2, where each can also hold 5 MB in place of 1. That was on one ledger, and not over links. Nobody else has attacked the fix yet.

**What is still open.** `TestBugUnderRulesOneARevocationCarriesInManyBranches` in internal/core/ledger/named_test.go is expected to fail. Left to try: a founders' barrier that cancels the operations of rules 1 which it has not seen. That needs a new rules number, and was weighed for rules 3. The branches are cancelled already, so it helps only by cancelling the write that carries them. It would do the same to every honest write of a device that was offline at the raise, and so trade a cost in space for a loss. It was not built. [The standard raise](../standard-raise.md) bars nothing, for the same reason.

# revocation-ladder: a stolen key that can grant could still stack any number of its own branches

**Status:** fixed.

**How it showed.** While [grant-ladder](grant-ladder.md) was attacked. Each new branch of a coordinator's key revoked a lesser grant of that key, with the last branch in its cut. A rung above five branches was valid, with one key and with two in turn. Each rung has an allowance to itself, so nothing bounded the ladder. By reading, a second key's cut or a mark then exempts its top.

**Cause.** The parent rule looked only at parents and their lineages, and exempts a parent in a cut. An operation with no prev had no suspect on its own chain.

**Fix.** An operation is invalid if its past holds five branches of its own author, with no exemption (`ledger/parents.go`). No honest device signs one, since it stops writing when it holds five branches of its key.

**Test.** `TestRevocationsMakeNoLadderOfBranches` in internal/core/ledger/lineage_test.go, against the model too. It fails without the fix with "a rung above five branches: the ledger says <nil>".

**Cost.** Validity has changed. The first operation of a branch of a suspended key now needs the search that its later ones did.

**Attempts to break it.** An independent check found no way to stop an honest writer with it. A founder with seven branches under the founders' grant and seven under a grant of its own, all carried into the history, still granted, revoked, withdrew and changed the schema, in the root and in a group, and after a restart. Two founders revoked the suspended grant of one of them. A lead with two to four branches wrote, also once reinstated. With five it is refused as suspended, as before, and needs a new key. Then 1,500 random rungs by two keys were each judged by a replica that held only the rung's past, by one that held everything, and by the model. All three agreed, and the ledger refused 536 by this rule. Ladders that use a fresh key for each rung remain: see [revocations-carry-branches](../revocations-carry-branches.md).

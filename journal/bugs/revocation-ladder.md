# revocation-ladder: a stolen key that can grant could still stack any number of its own branches

**Status:** fixed.

**How it showed.** While [grant-ladder](grant-ladder.md) was attacked. Each new branch of a coordinator's key revoked a lesser grant of that key, with the last branch in its cut. A rung above five branches was valid, with one key and with two in turn. Each rung has an allowance to itself, so nothing bounded the ladder. By reading, a second key's cut or a mark then exempts its top.

**Cause.** The parent rule looked only at parents and their lineages, and exempts a parent in a cut. An operation with no prev had no suspect on its own chain.

**Fix.** An operation is invalid if its past holds five branches of its own author, with no exemption (`ledger/parents.go`). No honest device signs one, since it stops writing when it holds five branches of its key.

**Test.** `TestRevocationsMakeNoLadderOfBranches` in internal/core/ledger/lineage_test.go, against the model too. It fails without the fix with "a rung above five branches: the ledger says <nil>".

**Cost.** Validity has changed. The first operation of a branch of a suspended key now needs the search that its later ones did.

**Attempts to break it.** None yet.

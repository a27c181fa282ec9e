# grant-ladder: one live write could carry in any number of branches of a revoked key that can grant

**Status:** fixed.

**How it showed.** Each of 3,000 branches of a revoked coordinator's key enrolled a puppet, and descended from the last puppet's write. An observer's write named the last, and a replica stored
them all. No puppet forked, and each branch had an allowance to itself.

**Cause.** The parent rule looked only at the authors of parents, and exempted the operation that made a grant which its child used. So no operation in the ladder had a parent to which the rule applied.

**Fix.** The rule now also looks at each parent's lineage: the operation that made its grant, the one that made that one's, and so on. Using a grant exempts nothing. What tells a puppet from someone who was
enrolled within a cut is the revocation that keeps the enrolment, so a writer names that revocation as a parent too (`ledger/lineage.go`). Such a keeper counts whether or not it is live, so validity still depends on the past alone.
A prev's lineage is not looked at, or a puppet's owner could never write under a new grant.

Two simpler rules were rejected. Counting a key's own branches in the past of its own operations stops the ladder, but not a write that names a thousand puppets side by side. Looking for the revocation anywhere in the past
would need a search as long as the log after every start, for every write that follows a recruit's. What a second key that can revoke adds is open as [revocations-carry-branches](../revocations-carry-branches.md), and what is stored behind an invalid operation as [liars-quota-grows](../liars-quota-grows.md).

**Test.** `TestPuppetsCarryInFewBranchesOfTheirGranter` in internal/testing/liar/exempt_test.go is the first reproduction. It fails without the fix with "the replica stores 6001 operations". internal/core/ledger/lineage_test.go holds the rule
against the model, for puppets side by side, their own puppets and proofs, and shows that recruits go on writing when every granter above them has forked.

**Cost.** Validity has changed. Once a granter has five branches and has been revoked, a write that names or uses the work of its recruits has one more parent, or two if the grant was made in a group. Those recruits' operations are no longer
left out of validation as ordinary parents. Only a thief above some ten ranks could make a head that needs more keepers than an operation has parents, and writers then leave that head unnamed.

**Attempts to break it.** An independent check broke it twice. A ladder of revocations got past the rule ([revocation-ladder](revocation-ladder.md)), and a chain of keepers stopped an honest recruit ([keepers-crowd-out-a-write](keepers-crowd-out-a-write.md)). Both are fixed. The independent check looked for a split by reading the quick path against the search, with withdrawn keepers, aborts, restarts and ordinary parents left out, and found none.

# branch-flood: one key could have a replica store its branches without bound, and was never blamed

**Status:** fixed.

**How it showed.** An observer offered the end of a chain whose first operation it never sent, and each operation of which named three more branches. The
replica stored 51,001 operations. A real node's log grew by 92 allowances in 15 s.

**Cause.** The backward fetch admitted whatever in an answer had its parents, in the order that the link chose. Only a verdict on the wanted operation could
stop it, and the liar withheld what that needed. The early check of the parent rule saw only one child's parents.

**Fix.** Package `backfill` was replaced.
- What a link sends goes into a cache in memory. The reader walks that depth first, prev first, and admits an ancestor only as the next step towards judging its
  child. Copies that are aside go through the same walk.
- A *loan* is an unwanted ancestor of a forked chain whose child is not held. Everything stored on trust is in the past of a loan, and a loan is valid, so
  bounding the loans bounds it all. In depth-first order their children lie on one path, so by the parent rule a fifth branch among one walk's loans is a lie.
- Loans outlast walks and links. They are counted for each pair of a carrier and a trusted member, and all other links share one count, so fresh keys gain
  nothing, and no link uses up another member's quota. The limit is 16 for a chain, or 256 where a parent may be exempt from the rule.
- A walk ends when its operation is no longer wanted.
Admitting nothing until the whole past has been seen was rejected: that does not fit in memory, and a liar could withhold on the way up.

**Test.** `TestOneKeyAloneGetsFewBranchesStoredBehindItsOwnChain` and `TestAChainThatIsNeverJudgedCarriesInFewBranches` in internal/testing/liar/carry_test.go,
`TestAWithheldParentBringsInFewCancelledOperations` in internal/testing/sim/ancestors_test.go and `TestOneKeyCannotFillTheDiskWithBranches` in
internal/node/flood_test.go are the first reproductions, and now pass. The first fails without the fix with "the replica stores 51001 operations of one key".
`TestWalksThatAreAbandonedLeaveFewBranches` and `TestBranchesThatMayBeExemptComeOnlySoManyFromEachMember` hold the quotas.

**Cost.** The quotas could refuse a valid operation, and have since been changed: see below.
On eight replicas of a busy machine, `bench equivocate --colluders 2` was `ok` in all three styles: 25 branches were stored with `both`, and `nested` converged in 9 s.

**Attempts to break it.** An independent check read the walk and the loans for a way to blame or refuse an honest link, and ran valid histories across one link. Two kinds never arrived, and are fixed:
[exempt-loans-stall](exempt-loans-stall.md) and [one-branch-many-loans](one-branch-many-loans.md). A forged cut stored no more than the quota. With the quota switched off, `TestWalksThatAreAbandonedLeaveFewBranches` fails.
Three more were found: [late-marks](late-marks.md), [restart-renews-loans](restart-renews-loans.md), and [grant-ladder](grant-ladder.md), which shows that the past of a valid loan has no bound once a key that can grant has been stolen.

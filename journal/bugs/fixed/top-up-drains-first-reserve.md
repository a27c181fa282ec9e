# top-up-drains-first-reserve: after a top-up, a granter's reserve may not pay to revoke everyone

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [reserve-too-small](reserve-too-small.md), on real processes.

**How it showed.** A coordinator enrolled 1,279 observers, got a top-up, and enrolled 1,279 more. It revoked the second lot, and could then enrol another 149. Of the 1,428 who were left it could revoke only 1,281 before `allowance_spent`.
Another top-up paid for the other 147. If it enrolled nobody in between, it could revoke all 2,558.

**Cause.** Each grant keeps a reserve for those who were enrolled under it, but any grant may pay for a revocation. The figures fit the first grant paying for the second lot. That frees the second grant's reserve for enrolling, while the first lot has none left.

**Fix.** A key's grants of one role and scope keep one reserve between them. Each also reserves for as many members as the others together cannot pay to revoke. So a top-up renews a spent reserve too.

To pay from the grant that the member was enrolled under would have missed a reserve that went on other granters' members. It would also have put a revocation under a less well founded grant.

**Test.** `TestTheReservePaysToRevokeEveryoneAfterATopUp` and `TestATopUpRenewsASpentReserve`, in internal/core/ledger.

**Cost.** A top-up enrols fewer if it has to make up for a spent reserve.

**An independent try at breaking it.** top-ups from the same and from another granter, and a second grant of a wider scope; the top-ups paid to revoke all 1,338, and the wider grant only 1,283 of 1,427 (wider-grant-drains-reserve).

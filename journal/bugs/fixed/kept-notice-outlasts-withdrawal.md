# kept-notice-outlasts-withdrawal: a reinstated member was refused as revoked once the superior who had reinstated it was retired

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A coordinator revoked a volunteer, and was retired. A lead withdrew that revocation, and a device of another group heard of it. The lead was retired too, which reached that device in a file. It refused the volunteer again.

**Cause.** The fix of [notice-lapses-with-issuer](notice-lapses-with-issuer.md) listed only notices that a revocation stands. The lead's later one, that it does not, fell with the lead, and the coordinator's counted again.

**Fix.** A revoker lists true notices of either kind, and works out the one that the revoked key gave as it undid a revocation, in case it has not heard that. The withdrawal itself also counts when it is shown: see [retired-granter-locks-out](retired-granter-locks-out.md).

**Test.** `TestANoticeOfAWithdrawalOutlastsItsIssuer` in internal/core/ledger/keptnotices_test.go fails without the fix with "the reinstated volunteer is kept out again".

**Cost.** A revocation has 16 more bytes for each such notice.

**Attempts to break it.** An independent check retired the lead or the coordinator who had withdrawn a revocation, and the volunteer was let in each time. But a notice that a retired coordinator had given of another's revocation lapsed where the revoker did not hold it, and the revoked volunteer read the root again.

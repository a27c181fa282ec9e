# reserve-too-small: a granter's reserve does not pay to revoke everyone whom it can enrol

**Status:** open.

**Found by.** [An independent check of membership](../membership-checked.md).

**How it showed.** A coordinator enrolled 1,428 observers, and could revoke only 938 of them before a top-up.

**Cause.** The reserve is an eighth of the allowance, however many grants have been made.

**Fix.** None was built. A reserve of a quarter would do for the flood schema, and would cost 16 of a coordinator's 110 volunteers. A reserve that grows with the holder's live grants is left to try. The places that tickets promise and the status would have to follow it.

**Test.** `TestBugTheReservePaysToRevokeEveryoneWhomItsHolderEnrolled`, in internal/core/ledger.

**Cost.** None.

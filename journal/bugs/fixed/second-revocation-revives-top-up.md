# second-revocation-revives-top-up: a second revocation brought back a thief's work under a top-up

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes. The fix of [concurrent-grant-readmits](concurrent-grant-readmits.md) caused it.

**How it showed.** A revocation that had not heard of a top-up cancelled the thief's work under it. A second revocation with a wider cut, as by `replace`, made that work live again, though both stood.

**Cause.** A base's revocations counted for its top-up only while none named the top-up. So cuts did not intersect.

**Fix.** Under rules 3 the base's revocations always count. A suspension of the top-up is lifted only once some revocation names it. A plan gives a base the cut that its top-ups need too, and a move warns of another revoker's tighter cut on the base.

To have the second plan leave the top-up out would have missed two concurrent revocations.

**Test.** `TestAFurtherRevocationRevivesNoWorkUnderATopUp`, `TestKeepingAllKeepsTheWorkUnderATopUpOfASuspendedGrant` and the random histories beside them, in internal/core/ledger.

**Cost.** Rules 3 changed, so the ledger's checkpoint has a new layout, and the first start replays the log. A cut that keeps all is refused if work under a top-up follows suspended work under its base.

**An independent try at breaking it.** The same 488, about half after a revocation that had not heard of the top-ups; no further revocation revived work.

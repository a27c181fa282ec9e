# leavers-vouch-for-each-other: two keepers could each leave on the other's word

**Status:** fixed.

**Found by** an independent try at breaking [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md).

**How it showed.** Neither revocation was refused, and a photo was lost with the two devices (P17).

**Cause.** A revoked keeper [was still asked about the root](revoked-device-fetches-root-values.md). And two revocations could both be vetted before either was saved.

**Fix.** Only members are asked, and a device vets and saves one such revocation at a time. Two revokers, or two dry runs whose tips are signed later, can still overlap.

**Test.** `TestTwoKeepersThatLeaveAtOnceDoNotCountOnEachOther`, in internal/testing/acceptance/values.

**Cost.** None.

**An independent try at breaking it.** Two revokers in turn, at once and apart, and two dry runs; only the first was refused (overlapping-leavers-take-last-copies).

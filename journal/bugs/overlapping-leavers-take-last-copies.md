# overlapping-leavers-take-last-copies: two keepers whose revocations overlap each leave on the other's word

**Status:** open.

**Found by** an independent try at breaking [leavers-vouch-for-each-other](leavers-vouch-for-each-other.md), of which it is the rest, on the real program.

**How it shows.** A photo has two keepers. Two devices with caches each revoke one with `--keep-all`, at the same moment or while the network is split. Or one device makes both dry runs, and then signs their tips. Nothing is refused, and the photo is lost once the keepers are wiped (P17). If the two take turns while linked, the second is refused.

**Cause.** A keeper's word binds it to nothing, and the lock from vetting to saving is one device's. A revocation by `tips` is not vetted at all.

**Tried.** No fix yet.

**Left to try.** Letting `tips` say that the device is leaving, so that it is vetted again. Having a keeper remember for whom it has vouched, and raise an alert if it is then revoked too.

**Test.** `TestBugTwoKeepersLeaveOnDryRunsThatCountOnEachOther`, in internal/testing/acceptance/values. Two revokers have no test.

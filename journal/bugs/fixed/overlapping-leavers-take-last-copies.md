# overlapping-leavers-take-last-copies: two keepers whose revocations overlap each leave on the other's word

**Status:** fixed.

**Found by** an independent try at breaking [leavers-vouch-for-each-other](leavers-vouch-for-each-other.md), of which it is the rest, on the real program.

**How it shows.** A photo has two keepers. Two devices with caches each revoke one with `--keep-all`, at the same moment or while the network is split. Or one device makes both dry runs, and then signs their tips. Nothing is refused, and the photo is lost once the keepers are wiped (P17). If the two take turns while linked, the second is refused.

**Cause.** A keeper's word binds it to nothing, and the lock from vetting to saving is one device's. A revocation by `tips` is not vetted at all.

**Fix.** The revoker checks nothing, and [the holder decides](../../the-holder-decides.md). A device that is revoked or is being wiped vouches for nothing, so the later of two leavers finds no keeper, and its `wipe` is refused.

**What it does not cover.** An owner who deletes the folder by other means, after `revoke` has said not to.

**Test.** `TestTwoKeepersThatAreRevokedTogetherCannotBothBeWiped` and `TestTwoMembersThatAreWipedAtOnceDoNotCountOnEachOther`, in internal/testing/acceptance/values.

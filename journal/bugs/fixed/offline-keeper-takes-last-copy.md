# offline-keeper-takes-last-copy: a keeper that is switched off leaves with the last copy of a current member's photo

**Status:** fixed.

**Found by** an independent try at a gap that [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md) admits, on the real program.

**How it shows.** An author hands a photo to the only keeper, and loses its disk. The keeper syncs and is switched off, and a device with a cache revokes it with `--keep-all`. Nothing is refused or warned of, and the photo is lost once the keeper is wiped (P17).
If the keeper is linked, the revocation is refused. If the author has met the keeper again, it has fetched its photo back.

**Cause.** `strikeUnheld` takes a silent leaver to have no value of a current member's, though nobody has said that the author still has it.

**Fix.** The revoker checks nothing, and [the holder decides](../../the-holder-decides.md). `revoke` exits with 3 for a device that does not answer, and `wipe` there is refused until a trusted keeper has the photo.

**What it does not cover.** An owner who deletes the folder by other means, after `revoke` has said not to.

**Test.** `TestAKeeperThatWasRevokedWhileOffIsWipedOnlyOnceItHasHandedOver`, in internal/testing/acceptance/values.

# accept-forgets-every-keeper: after an accepted restore, a backup remembered no peer

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** A hub was moved, accepted offline and backed up. The restore of that backup answered without its own write.

**Cause.** The rule's first form forgot the absent keepers at the owner's word.

**Fix.** The word excuses them for that restore alone.

**Test.** `TestAcceptingOneRestoreExcusesNoKeeperFromTheNext` in internal/coverage.

**Cost.** A peer that is gone holds up every restore until it is revoked.

**An independent try at breaking it.** A folder moved and accepted twice by commands, and then backed up and restored; it still waited for the phone that had its write.

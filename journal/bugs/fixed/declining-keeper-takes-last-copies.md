# declining-keeper-takes-last-copies: the last holder of a former member's photo went unmentioned once it had a cache, or had left the group

**Status:** fixed.

**Found by** an independent try at breaking [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md).

**How it showed.** The preview of its revocation gave no warning.

**Cause.** An audit's answer did not tell "no lasting home" from "no copy".

**Fix.** A new answer, 4, says that the device has a copy for which it is no lasting home. A holder that gives it [may not leave](retired-keeper-takes-last-copies.md), just as a keeper may not.
A device that cannot tell whether the asker may read the group gives that answer for every value, which reveals nothing and denies nothing.

**Test.** `TestRevokingTheLastHolderWithACacheLosesNoFormerMembersValue`, in internal/testing/acceptance/values. `TestADeviceLeavesOnlyOnceAnotherKeepsItsLastCopies` has a holder that has left the group.

**Cost.** One more value of a byte on the wire. No release sends audits.

**An independent try at breaking it.** Only the first case again; it held.

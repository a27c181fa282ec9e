# dropper-keeps-own-values: an author that has dropped a group, or lost its grant there, keeps its values once their rows are deleted

**Status:** fixed.

**Found by** the fix of [leaver-keeps-own-values](leaver-keeps-own-values.md), of which it is the rest.

**How it shows.** A volunteer moves to another group, and drops the old one or loses her grant there. An evacuee's row is later deleted. Her device keeps the details that she typed, until it follows the old group again (P178).
A device that has only left the group keeps a value that no row ever named, and keeps them all if its folder has been copied or restored since.

**Cause.** Only a device's own log may condemn its own value, and the device cannot get that group's log, or has been told not to hold it.

**What was tried.** Erasing on a hub's word, which [lost a live photo](../../last-copies-of-values.md). A device without the log hears the same from a liar as from an honest follower, so no rule that goes by a peer's word can be safe.
With no grant, that leaves no automatic fix. After a drop the device could fetch the group again, but any member's word would then undo the drop, and put all the group's rows back on the disk in order to remove one value.

**Fix.** A drop [releases](../../the-holder-decides.md) the group's values to a trusted keeper, the device's own too. A device that has only left a group now also erases a value that no row ever named.

**What it does not cover.** After a lost grant, or a drop with no trusted keeper in reach, the values stay until the owner runs `drop` or `value release`. The alert `unerasable_values` says so.
A device that is linked to a sole founder could release them unasked. It does not, so that only its own log or its owner ever deletes a copy.

**Test.** `TestADropReleasesTheDevicesOwnValuesAndOthers`, `TestADropKeepsWhatNoTrustedKeeperHasUntilItIsRunAgain` and `TestADeviceThatHasLostAGrantIsToldOfItsValuesAndReleasesThem`, in internal/testing/acceptance/values.

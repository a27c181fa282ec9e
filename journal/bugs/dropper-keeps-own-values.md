# dropper-keeps-own-values: an author that has dropped a group, or lost its grant there, keeps its values once their rows are deleted

**Status:** open.

**Found by** the fix of [leaver-keeps-own-values](leaver-keeps-own-values.md), of which it is the rest.

**How it shows.** A volunteer moves to another group, and drops the old one or loses her grant there. An evacuee's row is later deleted. Her device keeps the details that she typed, until it follows the old group again (P178).
A device that has only left the group keeps a value that no row ever named, and keeps them all if its folder has been copied or restored since.

**Cause.** Only a device's own log may condemn its own value, and the device cannot get that group's log, or has been told not to hold it.

**What was tried.** Erasing on a hub's word, which [lost a live photo](../last-copies-of-values.md). A device without the log hears the same from a liar as from an honest follower, so no rule that goes by a peer's word can be safe.
With no grant, that leaves no automatic fix. After a drop the device could fetch the group again, but any member's word would then undo the drop, and put all the group's rows back on the disk in order to remove one value.

**Left to try.** Fetching a dropped group into a temporary log that is deleted afterwards. A command by which the owner erases the device's values in a group.

**Test.** `TestBugAnAuthorThatHasDroppedTheGroupErasesItsValueOnceTheRowIsDeleted`, in internal/testing/acceptance/values.

# leaver-keeps-own-values: an author that has left a group keeps its values there, even once their rows are deleted

**Status:** open.

**Found by** a reading of the documents against their earlier promises.

**How it shows.** A volunteer moves to another group, and an evacuee's row is later deleted. The volunteer's device keeps the details that she typed, until it follows the old group again.

**Cause.** Only a device's own rows may condemn its own value, and it no longer gets that group's rows.

**What was tried.** Erasing on a hub's word was built, and [a stolen hub's key then destroyed the only copy of a live photo](../last-copies-of-values.md). A device without the rows hears the same from a liar as from an honest follower, so no rule that goes by a peer's word can be safe.
Believing only a sole founder, who may delete any row anyway, was considered. It would pass the test and help few networks. Nothing else has been built.

**Left to try.** A device that still has its grant could follow the group again now and then, while it holds values there. That fetches a group which its owner has chosen to leave or drop.
A device with no grant cannot, and needs a command by which its owner erases its values in a group.

**Test.** `TestBugAnAuthorThatHasLeftErasesItsValueOnceTheRowIsDeleted`.

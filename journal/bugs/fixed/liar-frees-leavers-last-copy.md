# liar-frees-leavers-last-copy: one liar's word had a device that had left a group delete another author's last copy

**Status:** fixed.

**Found by** reading, and by a model of the copies.

**How it showed.** A device leaves a group, with the last copy of a photo whose author is gone. A member says for the length of the wait that it keeps the photo, or that no row names it. The device deletes its copy (P17, P176).

**Cause.** The automatic hand-over took any member's word, and the wait only made the lie slower.

**Fix.** The automatic hand-over is deleted. Such a copy is erased by the device's own log, or released by its owner to a trusted keeper.

**Test.** `TestOneMembersWordDoesNotDeleteALeaversCopy` in internal/values, and the checker's story "no liar can make a device that has left give up a value".

**Cost.** Leaving a group frees no room until `drop` or `value release`.

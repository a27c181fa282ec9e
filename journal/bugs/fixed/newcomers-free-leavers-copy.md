# newcomers-free-leavers-copy: a device that had dropped a group deleted a live photo on the word of members who lacked its row

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** Two newcomers called the value unnamed, and the last copy went after the wait.

**Cause.** That word was doubted only if the device had a write of the handle, and a drop removes the writes.

**Fix.** For another author's value the word counts only if the peer has the write, or the device knows that every write is cancelled.

**Test.** `TestADropperKeepsAValueThatANewcomerCallsUnnamed`.

**Cost.** A value of a cancelled write in a dropped group stays until the group is followed again.

**An independent try at breaking it.** A dropper was killed, and met two stale members who had entered and deleted the same key; it kept the photo for twelve waits.

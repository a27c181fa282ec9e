# root-not-after-group: a write to the root can show before its author's earlier write to a group

**Status:** closed, as a limit of any system. [The proof was attacked](../../attacking-the-proofs.md).

**Found by.** A reading of the documents against the requirements.

**How it showed.** A hub enters a task in the north, and then renames a shelter. A phone of the north that hears from the south shows the new name without the task (P6).

**Cause.** An operation of the root has no parent in a group, since devices that may not read the group must validate it.

**Fix.** None is possible while a group's operations go only to its followers (P128). The answer names the group as unsynced, unless the device is level with another follower that lacks the task too.

**Proof.** Let the root's write W say that its author had written T in the north, in any form. The south cannot check that, takes W, and writes X after it. The north's phone gets W and X from the south, and has no other peer.
In one history W's author is honest, and T is on its way. In the other the author lies, and no T exists, or none is ever sent. The phone sees the same in both, for as long as T is delayed.
In the second, writes have stopped and the two phones are linked, so the north's must show X within 30 s, and with it X's ancestor W. So it shows W without T in the first. To hide W until T comes lets any writer to the root split a group from the rest for good.

The writer could wait until every follower of the north has T, but then one absent phone stops the hub's writes. Every device could carry every group's operations in encrypted form, which is the load that groups exist to avoid.

Left to try, as a warning only: have W mention its author's heads in the group, so that the group stays unsynced until those have come.

**The proof.** A group's operations go only to its followers. So a write to the root can only claim to follow one, which is either on its way or does not exist. To hide the first until the second comes would let any writer split a group from the root for good.

**Remedy.** [The session token](../../the-session-token.md) orders one client's own writes, on every replica that the client shows it to. It does not order what the client has only read.

**Test.** `TestAClientIsNotShownItsWriteToTheRootBeforeItsEarlierWriteToAGroup` in internal/testing/acceptance/groups.

# acked-by-outlasts-drop: `acked_by` names a peer that has since dropped the group

**Status:** a stated limit.

**How it showed.** A laptop acknowledged a write and then dropped its group. The writer still listed it, though the guarantees say that the write is on the disk of each honest peer there. Another follower had confirmed that it has the write, so nothing was lost.

**Cause.** An acknowledgement was never taken back.

**Fix.** In part. The new message `Dropped` takes back a device's acknowledgements in a group. It sends that before it deletes anything, and waits up to a second for its linked peers to have had it. It keeps the group's name in `peers.json`, and says so again on every later link until it has fetched the group anew. `TestADropTakesBackItsAcknowledgements` in drop_test.go has the first reproduction, and a writer that comes back. It fails without the fix with "acked_by names a peer that has deleted the write". What is left is a writer that was away during the drop, until it next links to that device.

**Why no fix is possible.** A writer that is away gets no message. It cannot tell a run in which its peer drops the group from one in which it does not, and in the second it has to name that peer, connected or not. So in the first the peer would have to keep the write, or refuse the drop until that writer is back, which may be never. A device acknowledges to each peer all that the peer has written, so either way most drops would free nothing, and freeing the space is all that a drop is for. The write itself is safe: a drop needs a follower's word that it has it.

**Under [the floor](../the-floor.md).** The argument stands, since the floor sends nothing to a writer that is away. The device that drops a group now keeps the group's heads as missing entries, so it cannot pass for whole there again without the write.

**Test.** `TestAWriterThatMissedADropIsToldAtTheNextLinkAndItsWriteIsHeldElsewhere` in internal/testing/acceptance/catchup/stated_limits_test.go holds what is safe.

**Cost.** Protocol: one message. A drop may take a second longer, and fails if `peers.json` cannot be written.

**Attempts to break it.** An independent check read the argument, and found no way round it: a writer that gets no message cannot learn of a drop. By reading, a writer is also never told if it has lost its grant in that group, or if the device has fetched the group again before they next link. In that last case the device normally has the write again.

An independent check considered keeping, in `dropped.*.ops`, only the writes of direct peers that have not been told. In a group of up to 30 those are all its writes. Acknowledgements that lapse after a time would need a drop to wait as long. The argument stands.

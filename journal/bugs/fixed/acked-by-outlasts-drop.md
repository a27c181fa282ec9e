# acked-by-outlasts-drop: `acked_by` names a peer that has since dropped the group

**Status:** fixed.

**How it showed.** A laptop acknowledged a write and then dropped its group. The writer still listed it, though the guarantees say that the write is on the disk of each honest peer there. Another follower had confirmed that it has the write, so nothing was lost.

**Cause.** An acknowledgement was never taken back.

**The first fix** was only in part. The new message `Dropped` takes back a device's acknowledgements in a group. It sends that before it deletes anything, and waits up to a second for its linked peers to have had it. It keeps the group's name in `peers.json`, and says so again on every later link until it has fetched the group anew. `TestADropTakesBackItsAcknowledgements` in drop_test.go has the first reproduction, and a writer that comes back. It fails without the fix with "acked_by names a peer that has deleted the write". That left a writer that was away during the drop, until it next links to that device.

**A wrong argument.** A writer that is away cannot learn of a drop, so the peer would have to keep the write or refuse the drop, and "most drops would free nothing". That is a cost, and no proof. Nor was the write safe: the drop rests on one follower's word, which may be a lie.

**Fix.** A drop deletes an operation only if its author is linked, has caught up, and has heard that the acknowledgements are taken back. Every other author's operations go to `dropped.*.ops`, with all that came before them in the group. So whoever `acked_by` names has the write on its disk.

| option | why not |
| --- | --- |
| Refuse the drop until each writer has been told | A writer who has left would forbid it for ever |
| Keep a list of the authors who were acknowledged, and keep only theirs | A device that was restored from its key has lost that list |
| Remove the file once its authors have been told | Authors that never link to this device would keep it anyway |

**Test.** `TestADropKeepsWhatItHasAcknowledgedToAnAbsentWriter` in internal/testing/acceptance/catchup loses the hub that confirmed the drop, and gets the write back from the file. It fails without the fix.

**Cost.** In a group with many writers, a drop frees the tables and the indexes, and keeps most of the operations as an export until the owner removes that. The device does not serve them from there. The message `Dropped` may make a drop a second longer, and a drop fails if `peers.json` cannot be written.

**An independent try at breaking it.** A drop with the writer away, then an import with the confirming peer gone; the absent writer's write came back, but the device's own later write lacked its parent.

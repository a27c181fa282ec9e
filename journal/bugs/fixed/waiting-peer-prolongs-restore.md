# waiting-peer-prolongs-restore: while a member is away, a peer's bare word that it waits prolongs a restore

**Status:** closed, as a limit of any system. [The proof was attacked](../../attacking-the-proofs.md).

**Found by.** A review of [the one rule](../../one-rule-for-old-disks.md). It is the cost of the fix for [copy-goes-by-waiting-relay](copy-goes-by-waiting-relay.md).

**How it showed.** A restored founder has had all that its past peers have. One of them says that it has lost its disk and misses a peer. While any member is away, or no peer is working, the founder does not answer, and so cannot revoke that peer.
The refusal names the peer and `--accept-old-disk`, which ends the wait. A replica that already answers cannot be stopped so.

**Cause.** The word may be true. The device's write may have gone through that peer, which has lost it too, to the member that is away.

**What was tried.**
- To believe only superiors. That was built, and a restored phone answered without its own write: copy-goes-by-waiting-relay.
- To ask for proof. The only proof would be the device's signature on the write, and both disks that had it are gone. Whatever else an honest peer can say or sign, a liar can too. So the two cases send the same bytes, and no rule can both keep read-your-writes and ignore the liar.
- To wait only for the members that the peer names. Not built, since a liar names one that is away.

The word gives a past peer no power that it lacks, since the peer can hold up the same restore by staying away. One case in which the word could protect nothing is [fixed](groups-only-member-holds-restored-hub.md).

**Left to try.** Let a folder that waits sign the revocation of that peer. That may fork its key in the root, as the owner's word may.

**The proof.** A peer that has lost the device's write together with its own disk has no proof of that write, so a liar can say all that such a peer says. The liar gains nothing, since staying away has the same effect.

**Remedy.** The replica gives no wrong answer. It names the peer, and takes its owner's word.

**Test.** `TestARestoreThatAWaitingPeerProlongsNamesThePeerAndTakesItsOwnersWord` in internal/node.

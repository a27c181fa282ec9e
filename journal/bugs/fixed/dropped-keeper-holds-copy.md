# dropped-keeper-holds-copy: a restored device waits though every peer is up, if one of them has dropped its group

**Status:** fixed.

**Found by.** A recorded load on eight real replicas, with restores and drops.

**How it showed.** One replica was still `catching_up` at the end (P8). Its refusal named the peer and the remedies.

**Cause.** Since [keeper-that-dropped-counts-as-asked](keeper-that-dropped-counts-as-asked.md), such a peer never counted as asked, since its `dropped.*.ops` may have the device's writes.

**Fix.** A drop keeps, in the folder's journal, the signed header of each author's last write in the group. The peer shows each device its own in `LastWrites`, after `Dropped`, and then counts as asked.
A folder that waits and lacks such a write waits for it from any member or file. The refusal says so. The header is proof, so the peer can invent no wait by it.

**What was rejected.**
- To name the device's last operation in `dropped.*.ops`, as first proposed. The file has nothing of an author who was linked during the drop. That author would have answered without a write that had gone on to a hub which it had never met.
- To name the heads that the peer had dropped, which its floor has already. Those are unproved, and one that is cancelled later never comes.

**Cost.** About 300 bytes in the journal for each author of a dropped group, and one more message, which earlier builds ignore. A group that an earlier build has dropped has no such record. That peer still holds up a restore until it follows the group again, or the owner speaks.

**Test.** `TestAKeeperThatHasDroppedAGroupHoldsUpNoCopyThatHasItsWrites` and `TestACopyWaitsForTheWriteThatItsKeeperHasDropped` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** Restores from a copy, a key and an export, beside a peer that was killed, followed the group again or dropped it twice; each waited until a holder came. A disk that was rolled back unnoticed ignored the header (rolled-back-disk-ignores-dropper).

**An independent try at breaking it.** The same two histories once the hub was back; the phone answered with both its writes within 19 s.

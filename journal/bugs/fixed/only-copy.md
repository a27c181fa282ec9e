# only-copy: a write is lost with its device, though a lying peer had acknowledged it

**Status:** closed, as a limit of any system.

**Found by** an independent reading of the guarantees.

**How it shows.** A peer acknowledges a write and keeps nothing. The peer is in the write's `acked_by`. If the author's disk is then lost, so is the write.

**The proof.** Take one history in which the peer keeps the write, and one in which it answers every question as that peer does and discards the write just as the author's disk fails. The author gets the same bytes in both. So no acknowledgement, and no proof of storage, can show that a copy will last. Only trust in the peer can.

**Remedy.** `acked_by` lists keys, and is no count, so an app can wait for a peer that it trusts. Tidewatch deletes a device's writes only [on the word of a keeper that the owner trusts](wipe-trusts-one-liar.md).

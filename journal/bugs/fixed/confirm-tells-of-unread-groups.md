# confirm-tells-of-unread-groups: `Confirm` tells a peer whether a replica holds operations that the peer may not read

**Status:** fixed.

**Found by.** The author of the fix for offer-tells-of-unread-groups, by reading. An independent check confirmed it against an unchanged hub, with a client that was changed to ask. That fix did not cause it.

**How it showed.** A member of the north alone sent `Confirm` with the id of a write in the south. The hub said no before it had that write and yes afterwards, and no if the north was named as its group. Once revoked, the same key was told yes of a write that was made after its revocation. The asker must know the id, or guess all that is hashed into it. protocol.md specifies this answer, but it is not among the things that groups.md lets cross a group's edge (P128), and a former member is to learn nothing beyond its revocation (P130).

**Cause.** `answerConfirm` in internal/sync/engine/question.go checked only that the peer might read something.

**Fix.** `Confirm` carries signed headers instead of ids. An operation that the peer may not read is confirmed only if its signature verifies, which nobody can show who has merely heard of it or guessed it. To refuse all such operations would have kept a device from ever dropping a group in which it has lost its grant, since it may hold work that was concurrent with its revocation.

**Test.** `TestAConfirmationTellsNothingOfWhatThePeerNeitherHoldsNorMayRead` in internal/sync/engine. Without the check of the signature it fails with "a member of the north has guessed operation 0, and is told true". `TestADeviceThatHasLostItsGrantDropsWhatCameAfterItsRevocation` in drop_test.go holds the drop.

**Cost.** The message has changed, and takes about 270 bytes for each head instead of 32. Whoever holds an operation can still learn whether a replica has it, which groups.md now lists. A proof has no signature, so a group cannot be dropped while one of its heads here is a proof that no linked peer would let the device read.

**Attempts to break it.** An independent check, on real processes, dropped a group with twelve concurrent writers, and one whose last operation was a proof. Both were confirmed.
Another sent forged headers as a stranger, a member of another group and two former members. None was told of an operation that it could not read without its true signature, and a flood of 1,024 headers at a time did not slow writes.

# confirm-tells-of-unread-groups: `Confirm` tells a peer whether a replica holds operations that the peer may not read

**Status:** open.

**Found by.** The author of the fix for offer-tells-of-unread-groups, by reading. A tester confirmed it against an unchanged hub, with a client that was changed to ask. That fix did not cause it.

**How it showed.** A member of the north alone sent `Confirm` with the id of a write in the south. The hub said no before it had that write and yes afterwards, and no if the north was named as its group. Once revoked, the same key was told yes of a write that was made after its revocation. The asker must know the id, or guess all that is hashed into it. protocol.md specifies this answer, but it is not among the things that groups.md lets cross a group's edge (P128), and a former member is to learn nothing beyond its revocation (P130).

**Cause.** `answerConfirm` in internal/sync/engine/question.go checks only that the peer may read something.

**What was tried.** Nothing was built. The check that `Offer` now has would keep a device that has lost its grant from dropping that group. The answer could be yes only in a group that the peer has had, for operations up to its revocation there and for its own.

**Test.** `TestBugAConfirmationTellsOfAGroupThatThePeerMayNotRead` in internal/sync/engine, which is expected to fail.

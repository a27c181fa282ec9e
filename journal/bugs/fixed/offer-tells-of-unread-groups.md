# offer-tells-of-unread-groups: a peer could learn whether a replica held an operation that it might not read

**Status:** fixed.

**Found by.** An independent check that read the fix for leavers-ack-each-other. A test then confirmed it.

**How it showed.** A member of the north alone sent `Offer` with an id from the south, and `Lacking` told it that the operation was held. A revoked device learnt the same of operations after its revocation. The peer had to know the id.

**Cause.** The answer checked only that the peer might read something.

**Fix.** An operation outside the peer's groups, or after its revocation, is said to be lacked whether or not it is held. `Confirm` is unchanged: by design it tells whoever may read the root whether given operations of a group are held, so that a device which has lost its grant can drop the group.

**Test.** `TestAnOfferTellsNothingOfWhatThePeerMayNotRead` in internal/sync/engine. Without the fix it fails with "the phone is told that 0 are lacked".

**Cost.** A device that has lost a grant without knowing it lingers in that group until it has read its revocation.

**Attempts to break it.** An independent check revoked a narrowed device's grant in the group that it had left, behind a backlog of 6 MB, and it fetched none of that. `Offer` was only read, not attacked. But `Confirm` gives the same answers away, which is [confirm-tells-of-unread-groups](confirm-tells-of-unread-groups.md).

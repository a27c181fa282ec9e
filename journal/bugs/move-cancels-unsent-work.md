# move-cancels-unsent-work: a leaver's revocation, or a move that is told to go ahead, cancels the saved writes that had not reached its signer

**Status:** open.

**Found by.** A trial of moves: see [people](../people.md).

**How it shows.** A volunteer writes offline, and is revoked with `keep_all` meanwhile. The write is cancelled, and no peer takes it. It stays on her device, which raises `cancelled_work`, fails `sync` and refuses `wipe`. [A file and a `recut`](../../docs/members.md#a-device-that-is-leaving) bring it back.

**Cause.** A revocation names what it keeps, and cannot name what its signer has not seen.

**What is fixed.** A move did the same, with only a warning. A move, and a revocation with `keep_all`, first ask each linked device for all that it has, and wait up to 5 s for that. A move is now refused unless every device has answered twice, a second apart, and has saved nothing in between. With only one answer, an independent check lost 1 write of 42 from a phone that kept writing. It also found that a device which had ever lost a grant was always refused. `cancel_unsent` goes ahead.
`TestAMoveIsRefusedWhileADeviceMayHaveUnsentWork` in internal/testing/acceptance/members and `TestAMoveFirstFetchesWhatALinkedDeviceHasSaved` in internal/node show that. `TestAMoveIsRefusedWhileALinkedDeviceKeepsWriting` has those two cases. The cost is a second for each move, and a flag for each move of a device that is not linked to its mover.

**What is left.** A revocation of a device that is offline, a move with that flag, and a write that is saved between a device's answer and the arrival of its revocation.

**Why no rule can close that.** Take a key that signs a write which does not descend from its revocation. An honest device that was offline signs just the same bytes as a liar that has heard of the revocation, and any replica may get those bytes at any later time. So a rule that keeps the first keeps the second, and the revocation then ends nothing. Only a person can tell the two apart, and `recut` is how she says so.

| option | why it was not built |
| --- | --- |
| Refuse `keep_all` too, unless the device has answered | That is the cut for a phone that is lost or broken, which never answers. Unlike a move, a revocation must not wait |
| Grant now, and revoke once the device has heard of that | `grant` and a later `revoke --scope` do so. As one command, it would leave the old group to a device that never returns, and would sign later what nobody has seen |
| A revocation that keeps whatever does not descend from it | By the argument above, a liar could go on writing in a group that it has left |

**Test.** `TestBugALeaversRevocationCancelsWhatAnOfflineDeviceHadSaved` in internal/testing/acceptance/members is expected to fail.

# move-cancels-unsent-work: a move, or a leaver's revocation, cancels the saved writes that had not reached the mover

**Status:** open.

**Found by.** A trial of moves: see [people](../people.md).

**How it showed.** A volunteer writes offline, and is moved to another group meanwhile. The write is cancelled, and no peer takes it. It stays on her device, which raises `cancelled_work`, and [a file and a `recut`](../../docs/members.md#a-device-that-is-leaving) bring it back.

**Cause.** A revocation names what it keeps, and cannot name what its signer has not seen.

**What was done.** A move, and a revocation with `keep_all`, now first ask each linked device for all that it has, and wait up to 5 s for that. Only a dry run did so, and never for a move. A move warns only of the devices that have not answered.
`TestAMoveFirstFetchesWhatALinkedDeviceHasSaved` in internal/node shows that.

**What was only reasoned.**

- *Refuse unless every device is linked and level.* A phone is seldom linked to its mover, so the flag that goes ahead would become a habit. A write that is made while the revocation is on its way would still be cancelled.
- *Grant now, and revoke once the device has heard of that.* It loses nothing, and is what `grant` and then `revoke --scope` do. But a device that never returns keeps the old group, and the mover's device would have to sign later what nobody has seen.
- *A revocation that keeps whatever does not descend from it.* Liveness would then ask whether one operation is in another's past, and a device that lies could go on writing for ever. It takes a new rule of liveness, with a bound on that.

**Test.** `TestBugAMoveCancelsWhatAnOfflineDeviceHadSaved` in internal/testing/acceptance/members is expected to fail.

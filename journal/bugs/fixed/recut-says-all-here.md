# recut-says-all-here: `recut` said that all of a revoked device's work was here

**Status:** fixed.

**Found by.** An independent check of revocations, on real processes.

**How it showed.** A leaver with an unsent write linked to its revoker. `recut --keep-all` said that all its work was here, and the write never came.

**Cause.** A peer's list leaves out cancelled operations, and its end was taken for the end of the peer's work.

**Fix.** `linked` is never set for a key with a revoked, cancelled or suspended grant. The command then says how far the work has arrived.

**Test.** `TestADryRunSaysThatAllWorkIsHereOnlyIfTheDeviceHasJustSaidSo`, in internal/node.

**Cost.** None.

**An independent try at breaking it.** A linked member with cancelled work in one group and a new grant in another; neither `recut` nor `revoke` said that all its work was here.

# proved-write-forgotten: a copy could answer though a peer that had gone had proved that it lacked a write of its own

**Status:** fixed.

**How it showed.** An independent check found it while attacking the fix of [departed-peer-ends-copys-wait](departed-peer-ends-copys-wait.md). A member proved that it held a write of this device, and its link broke.
The copy still answered after 5 s if another member had vouched for every group, or if the first one's last word was a refusal. A write could then fork its key.

**Cause.** The gate kept that proof only as a property of one peer's wait, which ended with that peer's patience.

**Fix.** The proof is kept as a fact about this device, in `peers.json` too, and keeps the gate shut whether or not anything else says that the disk is old. `Signed` now has the operation's whole header, so that a liar cannot hold a replica with a signature from another database, from a group that it does not follow, or from a branch that its chain has passed. A stranger's proof does not count. A member's lapses when that member is revoked, or has been caught up with, since the write may have been cancelled. The refusal names the member.

**Test.** `TestACopyWaitsForAWriteThatAMemberHasProved` in internal/node/waits_test.go is the first reproduction, and fails without the fix with "the copy answers after 5 s". `TestAProofKeepsAnyWaryReplicaWaitingUntilItsMemberIsCaughtUpWith` is beside it. `TestAProvedWriteIsAwaitedAfterARestart` in internal/node/start_test.go has whole replicas.

**Cost.** Protocol: the layout of `Signed`. Availability: if the only holder of such a write stays away, or holds it back, the replica waits until its owner gives `--accept-old-disk`. A proof that comes after the replica has begun to answer does not stop it.

**Attempts to break it.** An independent check only read it, for a liar's proof from another database, from a dropped group or of a cancelled write, and for a proof that outlasts `--accept-old-disk` in `peers.json`. None keeps a replica waiting once an honest member has brought the write. The like case of a device that has dropped its own writes was run, and forked its key: [dropped-group-forks-key](dropped-group-forks-key.md).

# hash-while-rebuilding: during a rebuild, two replicas with the same operations gave different state hashes

**Status:** fixed

**Found by** an independent check of the promises, on real processes.

**How it showed.** For 7 s or more a replica had the founder's heads and another `state_hash`.

**Cause.** While the true hash was unknown, the status gave a hash of the history in the same field.

**Fix.** The status leaves `state_hash` out, also for each partition, while it is unknown. The checker no longer accepts another hash.

**Test.** `TestAStatusHasTheTrueHashOrNone`, which replaces `TestStatesThatDifferDuringARebuildHaveDifferentHashes`.

**Cost.** A program must allow for a status with no `state_hash`.

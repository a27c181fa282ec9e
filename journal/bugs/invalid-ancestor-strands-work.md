# invalid-ancestor-strands-work: a folder that took an invalid operation under d1b82ab3 cannot pass on its later writes

**Status:** open.

**Found by.** The work on [costly-proof-skips-parent-rule](costly-proof-skips-parent-rule.md).

**How it showed.** The folder opens, shows its honest work and takes new writes. But it also goes on showing the invalid operation, `verify` names that, and every later write descends from it. So other replicas, and a restore from its backup, refuse those writes.

**Cause.** An operation's id covers its parents, and an operation with an invalid ancestor can never be held.

**Fix.** None. The rows can be carried over by hand: `export` the tables to a SQLite file, and write those that are missing on a device with a new key. Three cures were weighed, and none was built:

- **Make the operation valid.** That changes rules 1 and 2, splits this build from d1b82ab3, and lets proofs against puppets carry in any number of branches.
- **Remove it and its descendants when the folder opens.** That deletes honest work, other devices' too.
- **Sign this device's later writes again.** Their ids change, and with them the names of the lives, grants and cuts that other operations use. Other devices' writes cannot be signed again here. This is the one that is left to try.

**Test.** `TestBugHonestWorkAfterAnInvalidOperationReachesOthers`, in internal/core/ledger.

**Cost.** None.

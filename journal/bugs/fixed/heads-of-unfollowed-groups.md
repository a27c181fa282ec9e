# heads-of-unfollowed-groups: two replicas can report the same heads and different state hashes

**Status:** fixed.

**How it showed.** The outside check imported an operation of another group at a replica under load. Its status then listed that operation as a head, though the hash left it out. So it is with a hub that is
started with `--follow north`: it has the same heads as before, and another hash. Replicas with the same heads are promised to have the same hash, and operators are told to report any that do not. It was so at b834b71 too.

**Cause.** `heads` covered every partition that the device holds, and `state_hash` only those that it follows.

**Fix.** A snapshot lists only the heads of the partitions that its view follows, which are those that it hashes.

**Test.** `TestTheStatusListsTheHeadsOfWhatItHashes` in groups_test.go fails without the fix with "the heads [...] have two hashes". The story "replicas with the same heads have the same hash", which first showed it, now holds.

**Cost.** None known.

**Attempts to break it.** An independent check gave a narrowed replica changes of the root whose only children were in a group that it does not follow. Its heads changed each time that its hash did.

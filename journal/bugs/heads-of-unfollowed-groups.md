# heads-of-unfollowed-groups: two replicas can report the same heads and different state hashes

**Status:** open.

**How it showed.** The outside check imported an operation of another group at a replica under load. Its status then listed that operation as a head, though the hash left it out. So it is with a hub that is
started with `--follow north`: it has the same heads as before, and another hash. Replicas with the same heads are promised to have the same hash, and operators are told to report any that do not. It was so at b834b71 too.

**Cause.** From outside, `heads` covers every partition that the device holds, and `state_hash` only those that it follows.

**Fix.** None yet. The status should list only the heads of what is followed.

**Test.** The story "replicas with the same heads have the same hash", in check/story/groups.go, is expected to fail with "a narrowed hub has the founder's heads, and another hash".

**Cost.** None known.

**Attempts to break it.** None yet.

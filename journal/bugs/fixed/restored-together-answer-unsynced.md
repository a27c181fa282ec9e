# restored-together-answer-unsynced: after a joint start, a replica stopped waiting a moment before its group was synced

**Status:** fixed.

**Found by.** The outside check, with groups and discovery.

**How it showed.** Four replicas started together. One logged `ready` with `synced=false`, and answered so for some tens of milliseconds, long before it may give up (P33).
In both records the other member of its group had finished first, and its first writes had just come.

**Cause.** A member's word that it has begun a group counts at once, and its word that it has the whole only once its list has been read that far.
In between, what has come is a part, so the group is not synced. The gate took no notice of parts unless the folder had begun empty.

**Fix.** The gate also waits for a member that has vouched, and has begun a group of which the replica holds a part. It waits no longer than for any peer that does not deliver.
The same moment can come after the gate has opened, which is open as [first-write-unsyncs-group](first-write-unsyncs-group.md).

**Test.** `TestAMemberThatHasBegunAGroupIsAwaitedUntilItHasCompletedIt` in internal/node/waits_test.go fails without the fix with "opens after 0 s, want 2".
The race did not show in 65 short runs of the check, so the cause is inferred from the records. With a build that believed the second word 150 ms late, and held some replicas back for 60 ms,
34 of 88 starts logged `synced=false` without the fix, and none of 84 with it.

**Cost.** Availability: if a replica and its peer both hold only a part of a group, a start can wait 5 s before it answers unsynced, where it answered at once.

**Attempts to break it.** None yet.

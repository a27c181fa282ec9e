# empty-disks-vouch-for-each-other: two replicas with empty disks ended each other's wait, and answered from a part of the history as `synced`

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** Two replicas that had 3,000 rows started from their keys, linked to a hub and to each other. The hub paused during the download. After 6 s both counted about 550, with `"synced": true`.

**Cause.** The fix of [empty-disk-answers-part](empty-disk-answers-part.md) ended the wait once the replica had all that any peer had, even one that was itself being filled.

**Fix.** A peer that holds only a part states the greatest number of rounds, and such a peer fills nothing. Any lower number will do, since a peer with a whole disk may be waiting for this replica to finish.

**Test.** `TestTwoEmptyDisksDoNotVouchForEachOther` in filling_test.go fails without the fix with "it answers with".

**Cost.** Availability: an empty disk whose only peer is a copy that is still waiting now waits with it, where it gave up after 15 s.

**Attempts to break it.** An independent check found that a peer which has given up on a group still vouches for a part of it: [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md). The fix also has a share in [new-devices-wait-for-each-other](new-devices-wait-for-each-other.md). A copy and an empty disk with no other peer answered within a second.

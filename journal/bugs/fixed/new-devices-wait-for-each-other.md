# new-devices-wait-for-each-other: two new devices of one group that start together never answer, while no other carrier of it is up

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. The fix of [empty-disk-answers-part-of-group](empty-disk-answers-part-of-group.md) caused it, together with that of [empty-disks-vouch-for-each-other](empty-disks-vouch-for-each-other.md).

**How it showed.** Two new devices of the north started up to two seconds apart, linked to each other and to a member of the south. Nothing had been written in the north. Both had the whole database, and refused reads with "it has only a part of the database" for as long as they were watched, also after a restart. Two new hubs did the same.
If the second starts once the first is ready, both answer. Before the fix both answered within a second. The wait ends when another carrier of the group comes.

**Cause.** `hasBegun` in internal/node/gate.go takes any member's listing of a group for an offer, even if that member holds nothing of it. Each then holds only a part, and so states the greatest number of rounds. Such a peer fills nothing, so neither ends the other's wait. This is probably also why two keys wait with no peer away in [two-restored-wait-for-ever](two-restored-wait-for-ever.md).

**Fix.** An empty disk waits only for a group of which it holds something. A first fix, which undid the wait for groups altogether, caused [half-filled-pair-says-synced](half-filled-pair-says-synced.md).

**Test.** `TestTwoNewDevicesOfAGroupDoNotWaitForEachOther` in filling_test.go is the reproduction, which failed before.

**Cost.** A device whose carrier stalls before anything of the group has come answers without that group.

**Attempts to break it.** An independent check enrolled two devices of an empty group, by grants and by tickets, through a founder that followed another group. Both answered, as synced. An independent check broke the first form.

# held-gate: one member kept a starting replica from answering for as long as its allowance lasted

**Status:** fixed.

**How it showed.** A member that delivered 25 back-dated operations a second held the gate for an hour, though the replica had caught up with twenty honest peers.

**Cause.** The last minute began only once someone had written and most peers were done, since the others might have been as new as the replica itself.

**Fix.** Peers now say whether they have caught up, so the minute begins when one that has is caught up with. The replica then answers, and says `"synced": false` for as
long as it would have waited before, so a liar cannot use this to have it claim too much. It waits on only for a peer that proves, with the device's own signature, that a
write would fork its key, or that brings a group which nobody else has.

**Test.** `TestOneMemberCannotKeepAStartingReplicaFromAnswering`, which is the first reproduction, and `TestEndlessBacklog` in internal/node/waits_test.go. The first fails
without the fix with "it is still catching up after 3600 s".

**Cost.** A new message, `Signed`. Beside a member that has caught up and lacks much, a replica answers after a minute from part of the data, as not synced. A member that
is the only source of the root or of a followed group can still hold it by delivering, as an honest one must be able to.

**Attempts to break it.** An independent check ran the liar as the only source of the root, of a group, and of a write of the device's own. Each held the gate for the whole hour:
[sole-source-holds-gate](sole-source-holds-gate.md).

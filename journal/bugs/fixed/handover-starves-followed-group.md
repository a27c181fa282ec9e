# handover-starves-followed-group: a handover made a narrowed device fetch the group that it had left, and its own group waited behind that

**Status:** fixed.

**Found by.** An independent check that tried to break the fix for leavers-ack-each-other, on real processes.

**How it showed.** A phone that was narrowed to the north handed 1 MB of the south to a slow peer. Meanwhile it fetched megabytes of the south from the hub, and a write in the north took 44 s to reach it instead of 0.1. That fix caused it.

**Cause.** To linger in a group was both to list it and to ask every peer for it, and a peer's list is in the order of its log.

**Fix.** A group that is only handed over is listed, and not asked for. The device needs to read it only to learn that what it offers has been cancelled. So it asks for it only on a link whose peer has lacked it for six passes without pulling anything nearer to it.

**Test.** `TestAHandoverFetchesNothingOfTheGroupThatWasLeft` in linger_test.go. Without the fix it fails with "the laptop has fetched the south's backlog". `TestAHandoverEndsThoughWhatWasHeldIsCancelled` holds that a stalled handover still ends.

**Cost.** A handover of something that has been cancelled ends about five seconds later. While a handover is stalled, what that one peer has of the followed groups still waits behind its backlog in the other.

**Attempts to break it.** An independent check reran the first case, in which the north's write now takes 0.1 s, and tried handovers to restored hubs, with kills, in 600 groups, in a busy group, and with a revoked giver, taker or author. Those held. The wait behind an unacknowledged write is real, and is [unsent-write-starves-followed-group](unsent-write-starves-followed-group.md).

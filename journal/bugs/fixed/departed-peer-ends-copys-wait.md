# departed-peer-ends-copys-wait: a copy stops waiting for a new peer whose link breaks, though that peer has proved that it holds a write of the copy's

**Status:** fixed.

**How it showed.** In a test of the gate, a copy that follows every group caught up with an outsider. A member that was no peer in the earlier run linked, listed the north, and proved that it held an operation of this device. Its link broke, and the copy answered 5 s after its start. A write in the north could then fork its key. This was not run with whole replicas.

**Cause.** `hasUnfinishedPeer` in internal/node/gate.go, the fix of [stalled-peer-ends-copys-wait](stalled-peer-ends-copys-wait.md), counted a new peer only while it was linked. If that peer had dialled in, no unreached address stood for it either.

**Fix.** A member that lists a group with no voucher, or has proved that it holds an operation of this device, counts after its link has gone too. If it links again, what it said stands until it has spoken on the new link. The gate does not remember this across a restart.

**Test.** `TestACopyThatFollowsEveryGroupWaitsForANewPeerWhoseLinkBreaks` in internal/node/waits_test.go, whose first case is the first reproduction. It fails without the fix with "the copy waits: false". It tests the gate, and not whole replicas.

**Cost.** Availability: while a group has no voucher, a copy waits for such a member to come back, as it does for a peer of an earlier run. `--accept-old-disk` ends that.

**Attempts to break it.** An independent check tried the gate alone, and not whole replicas. The copy went on waiting for 3,000 s while a new stranger came each second, and also when it followed only some groups. **Two cases remain,** in which it answers after 5 s though the departed member had proved that it holds a write of this device: when another member has vouched for every group, and when that member's last word was a refusal. A write could then fork the key. The fix made neither case, and they are open as [proved-write-forgotten](proved-write-forgotten.md).

# departed-peer-ends-copys-wait: a copy stops waiting for a new peer whose link breaks, though that peer has proved that it holds a write of the copy's

**Status:** open.

**How it showed.** In a test of the gate, a copy that follows every group caught up with an outsider. A member that was no peer in the earlier run linked, listed the north, and proved that it held an operation of this device. Its link broke, and the copy answered 5 s after its start. A write in the north could then fork its key. This was not run with whole replicas.

**Cause.** `hasUnfinishedPeer` in internal/node/gate.go, the fix of [stalled-peer-ends-copys-wait](stalled-peer-ends-copys-wait.md), counts a new peer only while it is linked. If that peer had dialled in, no unreached address stands for it either.

**Fix.** None was tried, as it was found too late. A member that lists a group with no voucher, or has proved that it holds an operation of this device, should count after its link has gone too. The copy would then wait for it, or for `--accept-old-disk`.

**Test.** `TestBugACopyStopsWaitingForANewPeerWhoseLinkBreaks` in internal/node/bug_departed_peer_ends_copys_wait_test.go is expected to fail, with "the copy answers after 5 s".

**Cost.** None known.

**Attempts to break it.** None yet.

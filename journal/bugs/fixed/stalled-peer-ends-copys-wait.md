# stalled-peer-ends-copys-wait: a copy stopped waiting for a peer that had linked and delivered nothing

**Status:** fixed.

**How it showed.** In a test of the gate, a copy that follows every group caught up with an outsider. The peer that had the north linked, and stalled. The copy answered, though nobody had vouched for the north, where a write could fork its key.

**Cause.** The fix of [outsider-ends-copys-wait](outsider-ends-copys-wait.md) missed only a peer that was away. One that was linked counted as caught up with.

**Fix.** A linked member that has not been caught up with is missed too, if it was a peer in an earlier run, has said nothing yet, or lists a group for which nobody has vouched. One that has delivered all that it has, and is still catching up itself, is waited for only as long as any such peer is.

**Test.** `TestACopyThatFollowsEveryGroupWaitsForAPeerThatStalls` in internal/node/waits_test.go. It fails without the fix with "the copy waits: false".

**Cost.** Availability: such a member can keep a copy waiting while a group has no voucher, as it could already by staying away. `--accept-old-disk` ends that.

**Attempts to break it.** An independent check had the new peer's link break while it stalled, in a test of the gate. The copy answered: [departed-peer-ends-copys-wait](departed-peer-ends-copys-wait.md) has since been fixed. The other cases were only read.

# lost-address-keeps-link: a device that lost its address kept its dead links for 40 seconds

**Status:** fixed.

**How it showed.** While [slow-reader-breaks-link](slow-reader-breaks-link.md) was attacked. In a network namespace whose address was removed, a busy link lasted for 41 s, where protocol.md says 10.

**Cause.** That fix took unsent data with none in flight for a shut window. A socket with no route looks the same.

**Fix.** The longer timeout applies only if the peer's window is also smaller than a segment.

**Test.** `TestADeviceThatLosesItsAddressDoesNotWaitForSilence` in internal/transport/netns_linux_test.go. It fails without the fix with "the dead link lasted for 40.957682909s", and now takes 12 s in all.

**Cost.** None known. Linux before 5.4 does not report the window, and so still waits for the silence.

**Attempts to break it.** An independent check removed the address under an idle link, a busy one, and one whose peer had been paused with a backlog. Each ended in 10 to 12 s, and the two converged once the address was back.

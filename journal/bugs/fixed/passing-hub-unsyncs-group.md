# passing-hub-unsyncs-group: a hub that ran for a moment left a group unsynced, and its new devices waiting, until it was back

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. The fix of [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md) caused it.

**How it showed.** Two members of the north worked with each other. The founder, who had nothing of it, ran for 3 s and stopped while it was still waiting for an absent peer. Both were then unsynced, and a new device that had every operation refused to answer.

**Cause.** A waiting replica stated its groups as begun, and none as whole. So it began downloads that it would not complete.

**Fix.** It begins only what it would complete. While it waits it is a provisional source, as in [sourceless-group-hears-its-echo](sourceless-group-hears-its-echo.md), of the groups of which it holds something. That asks nothing of a member who is such a source already.

**Test.** `TestAFounderThatPassesByLeavesAGroupAsItWas` in filling_test.go fails without the fix with "it does not answer".

**Cost.** A download that only a waiting hub has begun can be completed by any provisional source, and so is more exposed to [stale-source-completes-part](stale-source-completes-part.md).

**Attempts to break it.** An independent check killed a waiting copy of the founder beside the group's only member, restarted that member, and added a device. It answered at once, with everything.

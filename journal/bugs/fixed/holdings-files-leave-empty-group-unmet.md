# holdings-files-leave-empty-group-unmet: files that are made for a device's holdings never tell it that a new group is empty

**Status:** fixed.

**Found by.** An independent check of earlier fixes, on real processes.

**How it showed.** On a network of sticks, a hub opened the east, which stayed empty. The founder heard of it from a northerner, and then traded `--except` files with the hub. It still needed `partial` for every revocation, and could tighten no policy. Nothing is lost.

**Cause.** `noteImported` in internal/node/fill.go takes a group for empty only from a whole file, or from the one that makes the group known, since a file for another's holdings may only have left its work out. The fix of [new-group-cancelled-unfetched](new-group-cancelled-unfetched.md) made that matter for policies, and the bug that it cured was worse.

**What was tried before the fix.** Only reasoned. A file whose `RestOf` matches the device's holdings could count, but only while those holdings have not changed, and each earlier widening of what a file vouches for has cancelled settled rows ([refused-file-fetches-old-group](refused-file-fetches-old-group.md)). A whole export from a follower of the group ends the refusals, and they now say so.

**Fix.** Every export states its writer's heads, whatever it leaves out. An empty group has none, so a whole follower's file fills its row of [the floor](../../the-floor.md).

**Test.** `TestAFileForHoldingsFetchesAnEmptyGroup` in internal/testing/acceptance/catchup/refetched_test.go. It failed before the fix.

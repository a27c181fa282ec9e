# unsteady-tests: eight tests failed now and then

**Status:** fixed.

**How it showed.** `internal/transport` failed 5 of 17 runs with two copies on two cores, and the README's command failed there. Two tests of `internal/node` failed under the race detector, and two random tests on other seeds.

**Cause.** Each was a fault of the test. One skipped a child's line of output, one counted a given peer against the limit on links, two starved beside a test of 50 replicas, one sent less than a whole record,
one ran a needlessly slow statement, one let its last write grow too old, one signed the same fork twice, and one did not sync a folder.

**Fix.** 444a378 changes those tests, and no product code. [replaced-tests.md](../../replaced-tests.md) has an independent check's verdict on each.

**Test.** The eight themselves. With the change, the review that found them saw 0 failures in 36 runs of `internal/transport`, four copies at once on two cores.

**Cost.** None.

**What is left.** `TestLiarsCutOffFewDevices` still passes only on some seeds, its own among them, and is unchanged: that is a fault of the system, [lying-hubs-cut-off-groups](lying-hubs-cut-off-groups.md). Six tests ran out of time with a fifth of a core or less, and their limits are unchanged too.
`TestChaos` draws some seeds at random, and about one in twelve takes over 30 s, as in [slow-seeds](../slow-seeds.md). Its bound allows for that: of 1,495 fresh seeds none failed, and none used more than 44% of its bound.

**Attempts to break it.** None yet.

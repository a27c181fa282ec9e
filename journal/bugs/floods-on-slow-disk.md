# floods-on-slow-disk: on a slow disk, replicas take over 30 s to converge after nested forks

**Status:** open.

**Found by.** The outside check's `floods`.

**How it showed.** With each fsync delayed by 200 ms, two rounds of four took over 30 s (P8, P14). With 40 ms none did. No answer was wrong. [checking-from-outside.md](../checking-from-outside.md#nested-forks-on-a-slow-disk) has the runs.

**Cause.** A replica makes about 230 fsyncs in a round, of which 128 are of the journal and 60 of the file `loans`.

**Fix.** None has been built. Left to try: save the loans with the journal, and admit more of a forked key's operations in each save when saves are slow.

**Test.** `TestBugNestedForksConvergeLateOnSlowDisks` in internal/testing/sim/bug_floods_on_slow_disk_test.go is expected to fail. It is only a stand-in: the simulator waits for about 20 saves, and has no file of loans. With fsyncs of 4, 200 and 400 ms it converged in 11, 13 and 17 s, so the test gives each 2 s. Judge a fix by `floods` on a slowed disk.

# floods-on-slow-disk: on a slow disk, replicas take over 30 s to converge after nested forks

**Status:** fixed.

**Found by.** The outside check's `floods`.

**How it showed.** With each fsync delayed by 200 ms, two rounds of four took over 30 s (P8, P14). With 40 ms none did. No answer was wrong. [checking-from-outside.md](../../checking-from-outside.md#nested-forks-on-a-slow-disk) has the runs.

**Cause.** A forked key's operations go straight to the log, so they are admitted only within a save. A save admitted them for 50 ms, or until the walk had to ask for more ancestors.
It then waited for two fsyncs, of the file `loans` and of the journal, and often for a local write's save as well. So the flood had the processor for about a tenth of the time.

**Fix.** Such a save *gathers* (sync/engine/gathering.go). While operations are ready or ancestors are being fetched, the save stays open and lets go of the step's lock, and the steps admit into it.
That lasts for twice as long as the disk has lately taken over a save, and for 2 s at most. A disk that takes under 5 ms never gathers.

| `scenarios -only nested-forks`, seed 522, with each fsync delayed by 200 ms | seconds to agree, in each round | fsyncs of `loans` |
| --- | --- | --- |
| before | 24.4, 28.6, 11.7, 18.4 | 650 |
| after | 3.9, 8.4, 7.1, 9.3 | 149 |

Each is one run on a busy machine. This time the build without the fix came just within the 30 s.

Two other ways were reasoned, and not built. Saving the loans with the journal spares one fsync in three, and changes what a folder stores. Admitting for longer under the step's lock silences the replica meanwhile, and still costs a save for each request for ancestors.

**Test.** `TestNestedForksConvergeOnSlowDisks` in internal/testing/sim/slow_disk_test.go, which was expected to fail, and now takes 18 simulated seconds. Its fsyncs take 2 s, since the simulator makes fewer saves and has no file of loans.
The simulator shares the rule with the node, but has its own loop for a save. `TestASaveOnASlowDiskGathersAncestorsOnlyForAWhile` in internal/node/gather_test.go holds the node's, and that a liar who withholds an ancestor cannot keep the save open.

**Cost.** While a replica on a slow disk takes a flood of forks or a backlog with grants, a local write may wait for two more saves' time, up to 2 s.

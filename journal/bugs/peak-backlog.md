# peak-backlog: a surge among 40,000 writers feeds its own backlog

**Status:** open.

**How it showed.** In the simulator, the replicas agreed 57 s after a surge at four times the peak rate, and 41 s after a partition of 90 s at the peak.

**Cause.** There were three.
- A replica whose window is half full shows all that it holds, and each write then needs dozens of merges. A held operation took 3 KB, so that came at about 30,000.
- The partition's time was not the processor's limit, as had been thought. A trace showed the processors half idle or more for the first 18 s. Each side knew thousands of chains that the other did not, so
  three-byte names meant other operations to the reader. In a run at a sixth of the length, 2,979 records failed for that, and none did with four bytes.
- The last of a backlog was held for two more seconds, by a lag that no longer meant anything.

**Fix.** In part. Both reproductions now pass.
- Held operations beyond 8 MiB leave their bytes and their parents in a scratch file (history/paging.go). Each then takes about 600 bytes, so the window holds about 150,000.
- Among 4,096 chains or more, names have four bytes.
- The frontier has its full width again after a pause of 2 ms for each head, or 8 s at most.

The partition's 108,000 operations take 25 s of the simulated processor, so a much longer one is excused by arithmetic.

**What is left.** The window is still a bound, and so is the minute for which an operation may be held. A surge that passes either has the same end as before. The surge of the reproduction comes
close to the first, and its writers stop once 140,000 operations are unshown, so it does not show that a network recovers while they go on. When all falls quiet a replica still shows all that it holds, which was 38,000 heads.
Appending held operations to the log would lift the first bound alone, and the tables, the readers and the writers all take a prefix of the log to be what shows. A cure needs someone to cover the held operations once, for everybody.

**On the new design.** With 128 heads, and 32 while behind, the surge of the benchmark holds about 80,000 operations and needs almost no merges ([recovery.md](../recovery.md)). Both bounds remain, and the test still fails.

**Test.** `TestBugALongSurgeShowsMoreHeadsThanAWriteCanName` in internal/history/bug_peak_backlog_test.go is expected to fail, with "after 180000 writes it shows 10000 heads".
The reproductions are in internal/testing/sim/peak_test.go, and need `-peak-backlog`. Without the changes they took 68 s and 42 s.
`TestABacklogOfHeldOperationsDoesNotFillTheWindow` and `TestTheFrontierWidensSoonAfterABacklog` in internal/history/paging_test.go, and `TestNamesSeldomMeanAChainThatOnlyTheReaderKnows`
in internal/sync/names/names_test.go, each fail without one of the three. The simulator also passed 214 seeds of chaos with a frontier of two heads, and everything that was held paged out.

**Cost.** An entry takes one more byte in a large database. The scratch file may take about 1 GiB, and is read and written, without an fsync, under the step's lock. The simulator charges no time for that.
A save that must take all that is held at once, as after a failed one, brings it all back into memory, at about 2 KB an operation.

**Attempts to break it.** A reviewer who did not write the fix ran a full disk and a crash, which showed [held-pages-keep-the-disk](held-pages-keep-the-disk.md), and a page that cannot be read when its child comes,
which gives an error and no verdict (`TestAChildOfAnUnreadablePageIsNotInvalid`). With a frontier of two heads and everything held paged out, 233 seeds of chaos passed, with their crashes, failed writes and checks of
acknowledgements. A repair and a drop were only read: both close the history, and nothing in the window is acknowledged. A liar adds to the file only by valid operations, and only up to its limit.

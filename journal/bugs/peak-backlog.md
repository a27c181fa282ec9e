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

**At 74a559d5** the simulated surge needs no merge, and has all shown 0.75 s after its last write. **But the simulated partition of 90 s missed its 30 s there: it took 31 s.**
It took 27.75 s without [the last changes to the frontier and the stripes](../how-long-a-write-is-held.md), 25 s with only the first, and 32.25 s with only the second.
Three other seeds took 25.75, 27.5 and 28.5 s without them, and 25, 25.5 and 28.5 s with them. Our first guess was that the changes only dealt the seed another run.
But all three builds that asked for every stripe at once missed (31, 31.5 and 32.25 s), and all three that did not passed (25, 26.75 and 27.75 s). **So that change was taken out,** and the test takes 26.75 s. The margin is still thin.
In the run that misses, one replica serves three quarters of what the other side pulls. Its answers fill its uplink, its own pulls take over a second, and its processor has too little to do for ten seconds.
A smaller window for the holder of the upload slot while `Uplink.Interleaved` is set changed nothing, since that run never sets it. A smaller window on any fast uplink with a queue was not tried.

**Giving way little by little** was built: a full window showed whole chains only until it had room again. The test's replica then showed 1,428 heads after 180,000 writes, in place of 10,000, and 4,843 after 300,000.
That is still more than a write can name, so it only softens the collapse, and was not kept. The simulated writers have no window, so they cannot show whether it would help a network recover.
While writes outrun the processors the backlog grows without bound, and so does the time to converge. Only slowing the writers would bound that. It was not built, since a device's writes now never wait for its peers, and a liar can claim a backlog.

**Test.** `TestBugALongSurgeShowsMoreHeadsThanAWriteCanName` in internal/history/bug_peak_backlog_test.go is expected to fail, with "after 180000 writes it shows 10000 heads".
The reproductions are in internal/testing/sim/peak_test.go, and need `-peak-backlog`. Without the changes they took 68 s and 42 s.
`TestABacklogOfHeldOperationsDoesNotFillTheWindow` and `TestTheFrontierWidensSoonAfterABacklog` in internal/history/paging_test.go, and `TestNamesSeldomMeanAChainThatOnlyTheReaderKnows`
in internal/sync/names/names_test.go, each fail without one of the three. The simulator also passed 214 seeds of chaos with a frontier of two heads, and everything that was held paged out.

**Cost.** An entry takes one more byte in a large database. The scratch file may take about 1 GiB, and is read and written, without an fsync, under the step's lock. The simulator charges no time for that.
A save that must take all that is held at once, as after a failed one, brings it all back into memory, at about 2 KB an operation.

**Attempts to break it.** An independent check ran a full disk and a crash, which showed [held-pages-keep-the-disk](fixed/held-pages-keep-the-disk.md), and a page that cannot be read when its child comes,
which gives an error and no verdict (`TestAChildOfAnUnreadablePageIsNotInvalid`). With a frontier of two heads and everything held paged out, 233 seeds of chaos passed, with their crashes, failed writes and checks of
acknowledgements. A repair and a drop were only read: both close the history, and nothing in the window is acknowledged. A liar adds to the file only by valid operations, and only up to its limit.

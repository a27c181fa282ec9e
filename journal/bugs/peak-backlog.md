# peak-backlog: a surge among 40,000 writers can feed its own backlog

**Status:** open, and narrowed.

**How it showed.** After a surge at four times the peak rate, or a long partition, replicas that were short of processor time never caught up while the writes went on.

**Cause.** A write names every head that its replica shows, so a replica that is behind must hold its backlog back until later writes cover it. When it gives way, it shows tens of thousands of heads, and each write then needs dozens of merges, which feed the backlog.
Five loops also made an operation dearer as the backlog grew: see [draining-a-backlog.md](../draining-a-backlog.md).

**Fix.** In part. The five loops are gone, and each group has a frontier.

| a replica gives way | before | now |
| --- | --- | --- |
| when it holds | about 150,000 operations, at 600 bytes of heap each | about 500,000, at 190 bytes each with the resident ones |
| when an operation of a crowd's backlog has waited | 1 minute | 5 minutes, if the crowd has eight sponsors |
| when it has stalled for 8 s, or admits under 256 operations a second | always | only if it admits under 32 new authors a second |

**What is left.**
- In [one run each](../following-a-feeder.md#where-it-stands), a stall of 5 s healed in 8 s, a partition of 30 s in 30, and a surge on half a core in 55. With groups, that surge had not drained after 64 s.
- At 6c07f287 that surge took 138 s, in one run on a busy host, and an earlier run was ended at 260 s without a verdict. The two builds were not run in turn, so a loss from the later feeder is not ruled out.
- Among 1,000 replicas on shared machines, the slowest [had not caught up](../where-the-time-goes.md#what-stands-in-the-way) 46 s after a partition of 30 s.
- Both bounds remain. We estimate that an operation waits for three times the network's lag, so a lag of over 100 s would have the same end as before. A cure needs someone to cover the held operations once, for everybody.
- A replica that keeps up, while its hub is behind, does not count as behind. It shows the backlog's heads 8 s after their authors' last writes, and its own writes then need merges. No benchmark has such replicas. The hub could state its own lag.
- A save that fails still shows all that is held, though no longer from memory: see [following-a-feeder.md](../following-a-feeder.md#two-bounds-that-came-back).
- While writes outrun the processors, the backlog grows without bound. Only slowing the writers would bound that. A device's writes never wait for its peers, and a liar can claim a backlog.

**Earlier tries.** A full window that showed whole chains only until it had room again showed 1,428 heads after 180,000 writes, in place of 10,000, and 4,843 after 300,000. That only softens the collapse.
Appending held operations to the log would lift the first bound alone, and the tables, the readers and the writers all take a prefix of the log to be what shows.
Asking for every stripe at once made the simulated partition of 90 s miss its 30 s (31, 31.5 and 32.25 s, against 25, 26.75 and 27.75), and was taken out. Among 4,096 chains or more, names have four bytes, since three spoilt thousands of records after a partition.

**Test.** `TestBugABacklogOfOverFiveMinutesShowsMoreHeadsThanAWriteCanName` in internal/history/surge_test.go is expected to fail. The test beside it holds 360,000 operations of a surge of 50 s, where 180,000 used to fail.
The simulated surge and partition are in internal/testing/sim/peak_test.go, and need `-peak-backlog`.

**Cost.** The scratch file may take about 1 GiB, and is read and written, without an fsync, under the step's lock. The tables of recent operations take up to 30 MB, and 2 MB for each link, while the network is behind.

# Where a local write runs, and what it waits for

## The problem

A write has 50 ms at the 99th percentile from being due to being saved, on a replica that is also taking 2,000 operations a
second from its peers. And it has to mean what its parents say. An operation descends from the whole log, so:

- its time must be lifted above every earlier write to its rows, or a write with a wrong clock beats one that follows it;
- an insert must add to its counters if the row was unknown to the SQL, and recount if it was known.

The first plan was to admit the peers' operations, then stage local writes whose SQL had run elsewhere on a snapshot. Reading
the rules against it, before building it, showed two wrong answers. The tables have not seen what was just admitted, so the lift
is too small. And if the same row's insert arrives between the snapshot and the staging, the local insert becomes a recount, and
erases an addition that its author never saw: an upsert of `quantity + 5` loses someone's supplies.

## Options

1. **SQL on a snapshot, again if the log has moved.** Only reasoned about. A statement longer than a tick would never win.
2. **Parents as of the snapshot.** Only reasoned about. It needs the ledger and the tables to write against an old version.
3. **SQL inside the step**, before anything is admitted. Then the operation is exactly its SQL run on its causal past. But a
   runaway statement stops the replica's syncing.
4. **3 for 25 ms, and otherwise again outside the step.** Chosen (8d590d3). The slow path keeps other local writes waiting, so they
   stay serial. It asks the row's history whether an insert was the first as of its snapshot, and if so keeps it an addition: the
   result is then one that concurrent writes could have had. Interactive transactions take the same path.

There is no writer goroutine. Whoever gets the turn takes a step for everyone who is queued, which is group commit without a wake-up.

## What it waits for

A sample of one replica among 42 at 2,000 writes/s, on a disk shared with other work, spent 16.2 s of about 26 in 953 commits:
17 ms each. Alone, a test of 100 files, each appended to and synced 40 times a second, gave medians of 4.0 and 4.5 ms. Writing into
zeroed space gave 3.0 and 3.4, and `fallocate` 3.3 and 5.2, so neither was built then ([zeros came later](#later-zeros-ahead-of-the-log-and-writes-that-go-first)). What was left was to wait for fewer fsyncs.

| step | commit | |
| --- | --- | --- |
| A writer's step also admits what peers have sent | 8d590d3 | The write waits for their signatures, and in a rejoin for a whole batch |
| It admits nothing | 82fe879 | But a write that comes behind the peers' step waits for that fsync, and then its own |
| The peers' step takes waiting writes along | c2995c4 | Kept |

`BenchmarkCommitLatency`, 600 writes, three runs each, the last two designs side by side:

| fsync | apart (b854f22): p50, p99 in ms | taken along (c2995c4) |
| --- | --- | --- |
| 4 ms | 5.1 to 5.2, 10.9 to 11.8 | 5.1, 10.3 to 11.2 |
| 16 ms | 24.5 to 25.6, 49.3 to 50.2 | 23.4 to 23.9, 34.6 to 35.3 |

I first guessed that this would matter to one write in a hundred and skipped it. That is true on a fast disk, and phones do not have one.
The first two designs were run one after the other in `bench field`, but the machine's other load drowned any difference.

## On a machine with no CPU to spare

With 100 replicas at 2,000 writes/s on one 32-core machine, `commit_p99_ms` was 105 against a bar of 50. To see why, a throwaway patch
logged the wall and CPU time of each part of a step, and what the slowest 2% of writes overlapped. Three runs a commit, alternately, on a
machine that ran nothing else. It was 8 to 14% idle, and its host took CPU away, so the figures are worse than the 105.

I expected the fsync. It was about a tenth of a slow write's time. Two thirds went on waiting for **the peers' step**, to admit and then to show. A step needs about
13 ms of CPU, and took two to three times that, because the process waited for a core while it held the lock. So most of the miss is the
machine's. Three things were the product's.

| what | change | measured |
| --- | --- | --- |
| A checkpoint wrote the cached rows at once: 44 to 82 ms of CPU, every 15 s | 128 rows at a time, with steps between (d8fc56d) | what is left takes 11 to 16 ms; `commit_p99_ms` 497 (271 to 610) before, 264 (212 to 368) after |
| A write that came while signatures were checked also waited for those operations to show | the step lets writes in before it begins, and after checking (7c145c7) | four pairs of runs, side by side on a busy machine: 301 and 242, 411 and 346, 3,377 and 1,997, 150 and 114 |
| At 1,000 writes a second a replica could still be on one thread, since only garbage called for more | so do 128 writes in half a second (f2b3b39) | in `bench storm` on a busy machine, `commit_p99_ms` went from 81 and 95 to 21, 27 and 22, and `read_p99_ms` from 74 and 45 to 6, 4 and 4 |

Letting writes in costs the peers an fsync. In the first two of those pairs the disk was saturated too, and the delay to other replicas
rose by 50 and 73%; in the last two, with the folders in memory, it did not move. So the step gives way only while admitting and showing have been taking longer
than their fsync, and otherwise takes the writes along as before (9ad426b). `BenchmarkCommitLatency` is unchanged: p99 10.3 and 34.5 ms, one run.

With CPU to spare the bar is met: 60 replicas at the same rate left the machine 36 to 43% idle, and `commit_p99_ms` was 37, 33 and 47 (89198e7).

## Later: zeros ahead of the log, and writes that go first

This section was written afterwards, from the commits and their tests. **None of these changes was measured apart,** and the measurements that prompted them are not known.
[too-many-heads.md](too-many-heads.md) has a run that includes the last two.

- **The log is filled with zeros ahead of its end,** by up to 512 KiB (ab5ac59). An fsync that lengthens a file must also commit the file system's journal, behind every other program's. Most now only overwrite.
  `fallocate` would not do, since the first write to each of its blocks changes metadata too. The zeros are written a sector at a time, because Linux caches a larger write as one unit, and would write all of it again at each fsync.
  Recovery treats zeros as the rest of a torn write, and the crash tests run on such a log too.
- **Only a device that writes often does so** (acd1d6d), which means two of its own among the latest 8,192 operations. At first every device did, but that writes each byte twice and wears a phone's flash.
- **A local write goes before steps** (04385b2). A write takes the step's lock several times, and could wait for a whole step each time. A step now waits for one write to end, for at most half its interval, so writes cannot
  starve it. A write's save takes along only as many of the peers' operations as cost less than an fsync of their own. On a device that is writing, batches were halved, to 128 operations admitted and 256 saved.
- **The limits grow with the last step** (ccdc8df). With a fixed 25 ms for its SQL, a starved replica would take every write for a slow one, and save each by itself. The SQL may now take as long as the last step took, and a step waits up to half as long.

## Left

A write still waits for a batch that is being shown, since it descends from it. It could name only what is shown as its parents, but it would
then lie behind that batch in the log, and its own reads would wait instead. Reasoned about, not built.
For large revocations, see [rehearsed-flips.md](rehearsed-flips.md).

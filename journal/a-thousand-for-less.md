# What one replica costs among a thousand

## The problem

On 1,000 replicas at 2,000 writes/s, each took 123 µs, 408 bytes and up to 147 MB, against bars of 75, 400 and 100. An operation
there names about 390 parents. And 1,000 replicas at 100 writes/s overloaded one 32-core machine.

## How it was measured

That network takes 64 machines, and the simulator needs minutes for a second of it. So `bench crowd` (8aca9f1) plays it to one real
replica, on two cores. It gave 116 MB and 368 bytes where the real runs gave 140 and 408: it has fewer duplicates, no packet headers, and it is
one replica, not the worst of 950. Trust its ratios. Parents' distances came from one simulated run of the real thing.

On a quiet 32-core EPYC, `--peers 24 --seconds 120`, seeds 1 to 3, all six side by side; median (worst):

| | CPU µs | bytes | MB |
| --- | --- | --- | --- |
| 8aca9f1 | 207 (208) | 368 (368) | 116 (118) |
| 9b1b695 | 156 (157) | 335 (336) | 86 (87) |

The rows below are single runs on a busy machine, with the variants side by side unless said otherwise. Compare only within a row.

| change | before | after | commit |
| --- | --- | --- | --- |
| No list of parents' ids; smaller feeds; tighter loops | 215 µs, 124 MB | 166 µs, 105 MB | a429a9a |
| Distances in groups, on the simulator's lists | 4.10 bits a parent | 3.38 | fd88834 |
| Hashing in place, claims and lists used again | 164 µs | 161 | 27b31b2, 20423b2 |
| The replica paused for 1 s | 145 MB | 108 | 34bf1df |
| Cold pages written out early, keeping 4 MB | 143 µs, 98 MB, 1,154 bytes to disk | 151 (being profiled), 82, 1,303 | 05b62f2, 9b1b695 |
| A checkpoint after 1.5 s of work, not 0.5 (two replicas each) | 1,307 and 1,434 bytes to disk | 938 and 899 | 70606f6 |

## Decisions

**An operation from a peer keeps no list of parents.** The ids were 12 KB an operation and half of all garbage, and with them the allocation rate
passed the point where thrift takes more room and every core. They are now gathered, sorted and hashed in scratch memory. The price is an `Op`
that cannot be encoded until it gets them back. They are left out always, and not only when many, so that every test takes that path.

**Feeds.** Each link kept 12,288 entries at both ends, one end with pointers that every collection followed. Ours is now a few stretches,
and the peer's is four bytes an entry.

**Distances.** Parents are thick about half a second back and thin on both sides, so one Rice shift suits few of them. In bits a gap, worked out
on the simulator's lists and not built: the best single shift 3.94, Elias gamma 3.43, a shift that follows a running mean 3.19, and an ideal coder with
that mean as its context 3.06. A shift for each 16 gave 3.21, and needs no escape for the one far parent that most operations have.

**Cold pages.** Unsaved pages were 25 MB, and earlier checkpoints had already failed to help ([runtime-settings.md](runtime-settings.md)).
Pages that have stopped changing now go to free slots with no sync. That moves them to the system's cache, where it can write them out and take the memory back; it does not
make them vanish. I expected the disk to see no more than before. It saw 13% more, and I did not find out why. But memory no longer
depends on the gap between checkpoints, so that could grow, which more than paid it back. A restart replays up to about twice as much.

**A trickle puts checkpoints off.** At 100 writes/s they were four fifths of all that was written (3,286 bytes an operation earlier, 667 in a run
that had none), to spare a restart a tenth of a second. They now come by the work that they save, or when the changes pause.

**Routes.** Choosing upstreams was 24% of a simulated 1,000 replicas at 100 writes/s, much of it `math.Pow` for every offer of every author whenever
any peer's standing moved. The lots are now drawn once (ab729ad), and only routes that could change are looked at (20423b2).

**A backlog.** A replica that has fallen behind holds a pointer for each parent that is still to come, and collection was a quarter of its CPU. While
that lasts it now gets more room (880379f). Paused for 4 s and then throttled on two cores, it took 177 µs against 190, and 146 MB against 141; on one core there was no gain.

**Profile-guided optimisation** was tried again, and gave nothing: 149 and 150 µs against 149 and 147.

## Only reasoned about

- **Working on the difference between successive sets of parents.** The id hashes the author first and then the sorted ids, so no part of one hash
  serves another, and two authors' heads share little beyond their density.
- **An id over a hash of the set,** which could be kept up by differences. It changes what is signed, to save the 7% that SHA-256 takes.
- **Keeping unsaved pages as differences.** Every read and write of one would need its base from the disk.
- **Dropping the program's own pages** from the resident set. They are 21 MB of it, but are shared and can be dropped anyway, so only the figure would move.

## What the real network said

One run on 1,000 replicas, at 69d4ec4, gave 398 bytes, and 83 MB on the median replica and 89 on the 90th percentile. But one machine of
the 64 was a third slower, and saturated. Its replicas fell up to 28 s behind and took 144 MB, and a few that stalled elsewhere passed 100 too.
**CPU was 136 µs, no better than the 123 before,** so the gain above is not confirmed there. The machines were not the same ones, and `verify_us` was 41 against 37.5.
And those who lag name parents that everyone else must look up by name and read from the disk, which was 6 to 8% of two healthy replicas' profiles. The stand-in has no such writers.
That commit also had a fault that held pushes back on healthy links ([the benchmarks](first-benchmarks.md#the-main-job)), which may have hidden the gain.

## What is still missed

**CPU at peak** fell by a quarter in the stand-in, where the bar needs two fifths. What is left is flat: the tables 23%, signatures 12%, putting operations
together 13%, garbage about 12%, and no function above 8%.

**1,000 replicas on one machine** still overload it, though 600 hold. With the cores full, 850 of the 950 processes were waiting for the disk, and the median write took 0.65 s
to save (9b1b695, one run: p99 6.2 s). Even with steps that far apart a replica took 268 µs an operation, which is about all that the machine has to give. So the fixed cost of a step, which I had taken
for the cause, is not enough to explain it. A thousand processes probably find nothing of theirs in any cache, but that was not measured.

# What it costs to follow the network

## The problem

`bench field` allows a replica two signature checks of CPU an operation (80 to 100 µs here) and 100 MB at 2,000 writes/s.
It took 125 to 145 µs and 95 to 135 MB. At 100 writes/s, 1,000 replicas on 32 cores may have about 200 µs each, and took 450 to 530.

## How it was measured

The machine was shared, with 0 to 50% idle, and the same binary's figure moved by a fifth from one run to the next. So the
variants ran side by side in one cluster, with each process's CPU read from `schedstat`. **Compare only within a row.** Each row is one run,
and ± is the standard error over replicas. Clusters had 24 to 60 replicas, where each makes more local writes than one in 100
does, and operations have fewer parents. Peaks are in MiB, mean and (worst).

`perf` showed what Go's own profile does not: the runtime's monitor thread. It also inflates context switches, so that
thread's share was taken from `schedstat`. Apart from that the profile is flat, and looks like waiting for memory: no function had more than 6%.

## What was tried

| 100 writes/s | before, µs an operation | after | commit |
| --- | --- | --- | --- |
| Build without C | 528 ± 13 | 536 ± 9 | no gain alone |
| and 1 ms of timer slack | 536 ± 9 | 492 ± 10 | |
| or 3 ms | 536 ± 9 | 496 ± 10 | 8caada6 has 2 ms |
| A tick of up to 100 ms | 400 ± 6 | 294 ± 6 | 5bd1718 |
| One thread, not two | 357 ± 5 | 312 ± 5 | 8326627 |

| 2,000 writes/s | before, µs; peak | after | commit |
| --- | --- | --- | --- |
| Hash rows late, reuse messages, row cache without pointers (measured together) | 164 ± 2; 95 (101) | 145 ± 2; 94 (99) | a58599b, 7d1741e, 3f5034e |
| Checkpoint at 16 MB, not 32 | 145 ± 2; 94 (99) | 156 ± 2; 93 (99) | not kept: twice the disk writes too |
| the same over 50 s | 146 ± 2; 101 (106) | 149 ± 2; 97 (101) | |
| SQLite's cache at 1 MB, not 4, over 50 s | 146 ± 2; 101 (106) | 146 ± 2; 98 (101) | b61030e has 2 MB |
| Profile-guided build | 145 ± 2 | 139 ± 1 | not kept |
| Smaller caches and less room for garbage | 144 ± 2; 103 (107) | 152 ± 3; 96 (99) | b61030e |
| and checkpoints after 10 to 20 s, not 10 to 30 | 152 ± 3; 96 (99) | 144 ± 4; 96 (101) | b61030e; 772 to 945 bytes written an operation |
| and `GOMAXPROCS=1` | 144 ± 4; 96 (101) | 130 ± 2; 90 (98) | |
| Those three, with thrift choosing the threads | 137 ± 2; 97 (108) | 140 ± 2; 90 (106) | 8326627 |
| and no longer taking a checkpoint for a backlog | 132 ± 2; 94 (103) | 124 ± 2; 86 (93) | 7da0726 |

The variants that were not kept were one constant or one flag, and have no commit.

**The monitor thread.** Once an idle Go process makes a system call, it polls every 20 µs until the process is idle again. That was 7 to 18%
of a replica at 100 writes/s. There is no setting, but the kernel's timer slack lengthens its naps. Go can set that on every thread
only in a program without C, hence `CGO_ENABLED=0` in the README and the lab. It is set once: the call waits for every thread, and one may be in an fsync.

**One thread.** In runtime-settings.md one thread lost to two. With the slack it wins, probably because the monitor no longer hands the
thread over in every fsync. Two pairs of runs with 12 replicas gave commit p99s of 22 against 25 ms, and 154 against 135. The first form
gained nothing: 50 replicas took all 32 threads 166 times, startups included, each for a burst of allocation between two collections. The rate is now taken over 32 MB.
A backlog, a storm or a query of over 30 ms takes every core. The join at 1M gave 33,300 operations a second before and 34,200 after; a
second pair gave 30,700 and 19,700, but the machine's idle share had fallen from 33% to 14%.

**The tick.** Between 20 and 240 operations a second it grows until a step has 12. That is a trade. With 60 replicas, p99 was 541 ms
without it and 695 with it, in separate runs. In the simulator at 1,000 replicas and 4 s, it was 1,781 and 1,856 ms; both pulled 29% of operations.

**Garbage.** The collector took 13% at peak: 2.3 collections a second, of about 15 ms each for only 100,000 objects. It then took 8%.
The state hash made 15% of the garbage, as the standard library allocates for each AES key. Changes now wait, up to 8,192, and those that undo each
other are dropped; whoever asks for the hash pays. The room for garbage now grows by what the live heap is below its last peak, since that memory is held anyway.

**Profile-guided optimisation** gave 4%, not the large gain that I expected for translated SQLite. It rebuilds every dependency:
three minutes of CPU for each target. Pass a `--profile`'s `cpu.prof` to `go build -pgo` if that is worth it.

I also expected earlier checkpoints to save memory, as runtime-settings.md had, and was as wrong.

## Only reasoned about

- **Writing rows to SQLite only when something reads them.** Every replica here has a live query on the busiest table, and one in 100
  writes locally about once a step, so little would wait.
- **A local write waiting for the next tick.** Within the 50 ms that it has, that saves about 1%.
- **Straus's method for batches of 100 signatures.** A fifth fewer point additions, for four times the garbage.
- **A preallocated log,** to spare each fsync its inode write: 1 to 2%, and it changes how a torn tail is recognised.

## Where it stands

The CPU bars are missed. At 7da0726 a replica among 51 took 124 µs at 2,000 writes/s. One among 100 took 308 µs at 100 writes/s, with 54 MB,
a p99 of 780 ms and 3,400 bytes written an operation, so 1,000 would still need about 31 cores. Memory at peak is near its bar, on either side.
Commit p99 followed the machine's other load, from 41 ms to seconds, and was 250 ms even with the folders in memory.

What is left at peak: the tables 27%, signatures 14%, gossip and the ledger about 20%, the collector and allocation 16%, local writes with 60 replicas 8%.

Two runs of 100 replicas at 2,000 writes/s at 7da0726 shared the machine with other work, and left under 1% of it idle. Both ended with
right answers, but p99 was 17 and 29 s, and memory 144 and 147 MB. That load needs about 26 cores for the replicas alone, so it has yet to be measured on a free machine.

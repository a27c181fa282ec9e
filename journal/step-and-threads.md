# The length of a step, and the number of threads

## The problem

300 replicas on 24 machines of 8 cores, a quarter of whose time was stolen, missed the bar for delay by far at 9033008. A prototype with no tables
took 137 µs an operation on the same machines, and had a p99 of 721 ms. We had just removed a governor of threads (2d92745), believing that it bought only a few percent of the processor.

## What was tried

One run of 30 s each, at 2,000 writes a second. The step was a constant and the threads were set with `GOMAXPROCS`, so the variants have no commits.

| step | threads | µs an operation | p99, ms | commit p99, ms |
| --- | --- | --- | --- | --- |
| 20 ms | 8 | 174 | 1,325 | 430 |
| 40 ms | 8 | 159 | 962 | 249 |
| 20 ms | 1 | 168 | 836 | 183 |
| 40 ms | 1 | 151 | 824 | 81 |
| 40 ms | 2 | 152 | 815 | 76 |

We were right about the processor, where threads are worth 4%, and wrong about what matters: they were worth 500 ms of delay. The likely reason is that replicas work in lockstep. When a dozen collectors
each borrow eight cores at once, every thread that holds a lock or is asked to stop waits for a core.

A long step saves 16 µs. In the prototype, on machines with room, steps of 50 ms in place of 20 cost 100 to 120 ms of delay. So neither length is right everywhere.

## The choice

**The step follows the load** (`node/pace.go`). It lasts 20 ms while steps take under 22% of the time, counting their waits for a processor, and grows to 80 ms at 45%. A longer step lowers
that share, so it settles. Saves, and the early step that sends a local write, are spaced out with it. It needs no setting, and an app that embeds the library gets it too.

**The process runs on two threads, and on all while it keeps two busy** (`node/tuning/threads.go`). The old governor guessed at load from the rate of allocation, and needed calls from seven places to
hear of the rest. This one reads the process's own processor time ten times a second, and nothing else knows of it. A starved process cannot keep two threads busy, so it adds none to a machine that is short.
Two rather than one, since they measured the same and a long query then leaves a thread for the step. It is part of `TuneRuntime`, as it affects the whole process.

## What came of it

The first form (4d1c59c) went up to 40 ms. On the same 24 machines, now with 5% stolen, 300 replicas took 135 µs against the prototype's 125, with a p99 of 745 ms against 659, and a commit p99 of 34.
`storm` lost nothing by starting on two threads: 842 ms, against 896 before.

Three things were wrong with it, and each showed only on a busy machine.

- **Saves came at every other step.** They were at least 35 ms apart, so with steps of 30 ms they came every 58. At 25 ms (5b38870) the p99 from arrival to showing fell from 137 to 110 ms in `crowd`, for about 4 µs.
- **40 ms was too short** for 100 replicas on 32 cores: a fixed 60 took 124 µs in place of 133, and the p99 fell from 4.1 s to 1.7. And half of the steps were early ones, for local writes (7efa294).
- **Overload made signatures dearer.** While a local write was waiting, a step admitted 64 operations at a time, so that the write could have the lock. Under overload one is always waiting, and the mean batch
  fell to 30 signatures, when it should have been at its largest. That special case is gone (1746159).

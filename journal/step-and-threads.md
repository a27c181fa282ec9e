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

**The step follows the load** (`node/pace.go`). It lasts 20 ms while steps take under 18% of the time, counting their waits for a processor, and grows to 40 ms at twice that. A longer step lowers
that share, so it settles. It needs no setting, and an app that embeds the library gets it too.

**The process runs on two threads, and on all while it keeps two busy** (`node/tuning/threads.go`). The old governor guessed at load from the rate of allocation, and needed calls from seven places to
hear of the rest. This one reads the process's own processor time ten times a second, and nothing else knows of it. A starved process cannot keep two threads busy, so it adds none to a machine that is short.
Two rather than one, since they measured the same and a long query then leaves a thread for the step. It is part of `TuneRuntime`, as it affects the whole process.

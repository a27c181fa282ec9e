# Threads and garbage

## The problem

At 2,000 writes/s a replica peaked at about 130 MB against a bar of 100, with 40 to 50 MB of live heap. And its work comes in short bursts, each
of which wakes idle threads that find nothing to do.

## How it was measured

Runs one after another differed by more than the effects, as the machine was shared. So the variants ran side by side in one `bench field`
cluster, through a wrapper given as `--binary`, with CPU and peak resident memory read from /proc for each process. ± is the standard error over
replicas. Each table is one run. With 42 replicas each makes 48 writes a second, so CPU is higher than with 100.

| 42 replicas, 2,000/s; 7 each | CPU, µs an operation | peak MB |
| --- | --- | --- |
| before frames were left in the kernel, with two fsyncs a write | 134 ± 3 | 128 |
| after (b3d6ce1), 32 threads | 130 ± 3 | 129 |
| 4 threads | 130 ± 2 | 128 |
| 2 threads | 124 ± 3 | 124 |
| 1 thread | 123 ± 4 | 125 |
| 2 threads, GOGC=30 | 134 ± 3 | 90 |

| the same, 2 threads | CPU | peak MB | disk bytes an operation |
| --- | --- | --- | --- |
| checkpoint at 32 MB or every 20 s | 134 ± 3 | 135 | 662 |
| GOGC=50 | 142 ± 2 | 107 | 654 |
| GOGC=35 | 143 ± 2 | 98 | 606 |
| checkpoint at 8 MB | 146 ± 2 | 164 | 2,485 |
| checkpoint at 8 MB, GOGC=50 | 154 ± 2 | 133 | 2,487 |

Unsaved pages were the largest thing in the heap, so I expected earlier checkpoints to save memory. They cost 29 MB. The likely reason is that a
checkpoint is itself the peak: it flushes the row cache into pages, and pins the old ones while it writes. That variant was not committed.

| 120 replicas, 100/s; 30 each | CPU | peak MB |
| --- | --- | --- |
| 32 threads | 463 ± 7 | 57 |
| 2 threads | 410 ± 5 | 54 |
| 1 thread | 473 ± 7 | 54 |
| 2 threads, GOGC=50 | 452 ± 6 | 51 |

## The choice

No fixed setting will do. Two threads would throttle a join, and a low GOGC buys a small heap 3 MB for a tenth of its CPU. A memory limit was only
reasoned about: with a live heap above it, the collector would run without pause. So package thrift (1e961b5) keeps two threads and a fixed 10 MB of room
for garbage, and takes every core when allocation is fast or queries crowd. Its first form also took more room at once, which short bursts triggered
(109 MB on average, 128 at worst); now it does so only after four seconds.

| | defaults: CPU, peak MB (worst) | thrift |
| --- | --- | --- |
| 42 replicas, 2,000/s; 21 each | 129 ± 1, 135 (148) | 137 ± 2, 95 (102) |
| 90 replicas, 100/s; 45 each; the first form | 529 ± 7, 57 (60) | 480 ± 6, 53 (56) |

So at peak it pays 6% of CPU for 30% of memory. Only `serve` does this: an app that embeds the package keeps its own settings.

## Next

A replica allocates about 8 KB an operation, widely spread. The largest share, 22%, is the AES state that the state hash makes for each row.
Less garbage would give the 6% back.

Both choices were revisited in cost-of-an-operation.md: `serve` now rests on one thread.
The new sync removed that governor, and step-and-threads.md has the simpler one that replaced it.

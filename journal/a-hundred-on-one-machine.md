# A hundred replicas on one machine: why commits waited

## The problem

At 96742fc5, `field --nodes 100` had a p99 of 1,745 ms and a commit p99 of 795, against bars of 550 and 50. A write needs under a millisecond of the processor and one fsync, so its roofline there is about 2 ms.

A trial build logged how long each part of a write took, on all replicas. This is its one run with little stolen time, on 32 cores.

| part | processor, ms (by profiles) | mean, ms | p99 |
| --- | --- | --- | --- |
| a step | 6 | 19 | 141 |
| looking up the request id, which only waits for the step's lock | 0 | 23 | 239 |
| the SQL and staging | 0.5 | 2.8 | 51 |
| the fsync | 0.1 | 7.4 | 62 |
| showing, which takes no lock | 1.5 | 4.0 | 51 |
| the write's save, with its wait for the saver's | | 31 | 342 |
| the whole write | | 101 | 777 |

Everything took three times its processor time, with a long tail. And a write added up many such waits. It took the step's lock four times, and queued behind the last write's save and then the saver's,
which took that lock five times more. A step gave way for 15 ms at most, which those waits used up.

## Fewer waits (4bd808aa)

The rule is now: *a write waits for the save in progress, and twice for a part of a step.*

- A request id that the journal does not know is looked up only when it is staged, or if the write fails.
- Quick SQL keeps the step's lock. A timer lets go of the lock if the SQL takes 10 ms.
- The saver makes no save while a write is queued. The write's save takes what is due.
- A step lets go of the lock between receiving, admitting and flushing, and writes to its sockets without the lock.
- A change stream's flush of the tables takes only the save lock.

Two networks of 16 replicas shared four busy cores, one for each build. The commit p99 went from 326 to 249 ms, and from 293 to 254. That is far less than we had hoped.
**Waits multiply the shortage, and do not cause it.**

## One thread, and longer steps sooner

Meanwhile other work had taken a quarter off an operation in `crowd`, and yet in this run an operation cost what it had. Steps and saves are elastic: a replica with a little room takes more of them, until the machine is full again.
The pacer backed off only once steps took 30% of the time, which is three times what they need.

These are two runs each of `field --nodes 100 --seconds 15`, in turn, with at most 1% stolen. All were `ok`.

| | p50, ms | p99 | commit p99 | µs an operation | idle |
| --- | --- | --- | --- | --- | --- |
| two threads from 0.2 of a core | 555; 438 | 1,223; 738 | 279; 158 | 132; 124 | 10%; 13% |
| one thread | 323; 316 | 577; 546 | 86; 76 | 119; 116 | 15%; 16% |
| and steps of 30 ms, with saves 64 ms apart | 318; 305 | 546; 533 | 46; 40 | 108; 106 | 22%; 23% |

**One thread was the largest single gain.** In `crowd` it is worth 3%, and here 8%, and half of the delay. Our reading is that when the system takes the processor from one of two threads, the other soon needs its lock,
its queue of goroutines or its part in a collection. So the governor takes a second thread only from 0.7 of a core (f8add8e8 and the commit before). The pacer now stretches between shares of 5 and 10%.

Those rows were made with switches. **The product itself met the bars in only one run of three,** at 577a29b5 and for 25 s: p99s of 619, 525 and 604 ms, and commit p99s of 103, 41 and 100, at 109 to 111 µs.
The cause is not known. The longer runs have more checkpoints of the tables, and a burst can still give a replica a second thread for a second.

**The price.** At peak, a machine with room also takes the longer steps, which adds about 5 ms to each hop and 20 to showing. In three pairs of `storm` on a busy machine, the p99 of reads was 15, 25 and 9 ms against 15, 12 and 8.

## What else was tried

| | result |
| --- | --- |
| The folders in memory; no checkpoints of the journal; no pulse | The hosts stole 13 to 27% in those runs, and the commit p99 followed that, from 1.4 to 5.7 s. No setting stood out |
| A write's save takes the peers' operations after a quarter of the usual gap | In two pairs among 20 replicas, the median fell by 9 and 24 ms, and the cost rose by 1 and 3%. Committed, and reverted |
| A timerfd for the step | Kept. See [a-quiet-member.md](a-quiet-member.md#a-second-pass) |

## Where the rest goes

In `crowd`, sending is 7% of a replica, receiving 5, reading sockets and the ciphers 3, the change stream 4 and the scheduler 2.5. The largest single piece is the stream's bookkeeping of who has seen this device's writes, at 2.3% with 390 parents and 0.8% among 1,000 real replicas.
None was made cheaper for each operation. `field --nodes 160` leaves 90 µs for an operation, so it is still out of reach: one run had a p99 of 8.9 s.

## Wrong guesses

- That the disk was the cause, since every replica's journal fills its lap after the same bytes. The fsyncs showed no such rhythm, and a checkpoint held up one save in fifty.
- That the count of waits was the cause.
- That threads matter only under a light load. [step-and-threads.md](step-and-threads.md) had found one and two alike, on machines with room.

# Taking a backlog through all cores

## The problem

At 4376b9f1 an empty replica joined at about 27,000 operations a second, on two and a half of its eight cores. Of the 40 µs that passed for each operation, 33 were under the step's lock.
The bar is three times that speed, which leaves 12 µs. The limit is about 100,000 a second, by the tables' one goroutine.

**The bar is missed.** A join is 2.1 times as fast.

## The options

- **A second protocol for backlogs,** which streams an export file and appends it past the window. It would take all the lists' bookkeeping off the lock, and leave about 10 µs there, by the profile below.
  But the lists would still be needed for several narrow senders, for cancelled operations and for liars, so it would replace nothing, and would need quotas of its own. Not built.
- **Keep the lists, and make the pool a pipeline.** Built. We guessed that the cheaper stages would bring the lock down to 12 µs. They brought it to 15.

## What was built

Package `pipeline` builds batches one after another, since an id needs its parents' ids, and checks their signatures side by side. A backlog from peers, an import and a verification all use it, in place of three arrangements of goroutines.
Under the lock, the pool only finds each record's parents and offers the results. Six batches stay in flight from one call to the next. Live traffic never fills a batch, and runs the same builder at once.

## Numbers

`history --history 1000000` on a quiet EPYC, alternately. The new build has the cheaper stages too.

| | operations a second | processor, µs an operation | MB |
| --- | --- | --- | --- |
| 4376b9f1, six runs | 26,414 to 28,353; median 26,900 | 77 to 85 | 212 to 225 |
| new, three runs | 54,897, 56,912, 60,204 | 60, 58, 55 | 206 to 213 |

The old runs went two at a time. The new ones had the machine to themselves, since the variant beside them crashed at once. Four at a time, each with its source on its own eight cores, they reached 48,300 to 50,500.

| change | what it gained by itself | how we know |
| --- | --- | --- |
| The pipeline | 31,000 a second, where the old build reached 20,400 | one run each on a busy machine, half an hour apart |
| Warming arrivals before each stage | 1 to 3% | three pairs, side by side |
| A near link earns a sixth of the memory | 235 MB in place of 263 and 315, at 2 to 5% of the speed | two pairs on a busy machine, with an earlier form of the rule |
| `GOGC=200`; not kept | 7 to 13%, for 160 MB | three pairs |
| Huge pages for all large mappings; not kept | 2 to 4%, for 30 MB | three pairs |
| Saving on the step's goroutine; not kept | 8% slower | one pair |
| Not yielding between batches; not kept | 2%, within the noise | one pair |

On four threads of a busy machine, in one run side by side, importing the million took 18.7 s where 4376b9f1 took 22.3. Verifying it took 20.4 s against 25.3. All four runs kept three of the four threads busy.

## A device that is writing

Such a device saves a backlog in slices, so that its own write waits for little. Each slice was saved and then folded, in turn. These are joins of 300,000 on a busy machine, one run each, with an empty local save every 50 ms.

| slice | folded | operations a second | the local save's median and p99, ms |
| --- | --- | --- | --- |
| 256 | in turn | 15,300 | 13, 50 |
| **256** | **while the next is saved** | **23,800** | **9, 63** |
| 1,024 | in turn | 23,400 | 25, 124 |
| 1,024 | while the next is saved | 27,100 | 23, 81 |

So a writer catches up at a little over half the speed of a join. Before that change, one of ten replicas at peak was stopped for 30 s. It caught up in 9.5 s, at 8,000 a second, while it made 200 writes a second of its own.
That is far from the speed of a join. The likely reasons are its cold connections, and that a step gives way to each write.

## Where the rest of the time goes

The lock is held nine tenths of the time. Its profile is flat, and most lines in it are first touches of memory. Before the warming:

| | share of the lock |
| --- | --- |
| validating, with its warming | 29% |
| appending and committing | 24% |
| finding parents and their ids | 21% |
| the pool's bookkeeping | 15% |
| entries, pulls, and listing back | 11% |

The last three rows are the lists' price. The second protocol would remove most of them, and is the likeliest way to the bar.

## What failed

- **The first pipeline offered one batch in each call.** An honest write then waited six calls behind a flood, which a test of flooders caught. A call now offers a whole budget, and a slow processor leaves nothing in flight.
  A live operation can still wait behind 3,072 of a backlog, where it waited behind 768.
- **Locking the step to a thread,** to keep its caches, crashes: the links' readers are coroutines, which a locked thread may not resume. That showed a bug of ours. Verification read the log through a coroutine too, and crashed if its caller's thread was locked, as one from Java or Swift is.
- **We guessed that a shorter queue would stay in the caches.** It only saved memory.
- **We guessed that the sender would be a limit.** Its steps took 5.4 µs an operation.

# One rule of pacing

## The problem

A replica paused 20 to 120 ms before each step, however idle it was, and its steps never grew past 30 ms, however starved it was.
At 9044cead, `field --nodes 10 --rate 200 --link none` had a median of 114 ms, and `field --nodes 100` missed its bars of 550 ms for the p99 and 50 for a commit's.

## Where the time went

Trial builds timed each part of every step and save, and stamped one write in 64 at each hop. Their code is in [experiments/timing-the-steps.patch](experiments/timing-the-steps.patch) and [experiments/why-pulled.patch](experiments/why-pulled.patch).
**Every figure on this page is from one run** of 5 to 15 s of such a build, on 32 cores, unless it says otherwise. That machine's host sometimes took 2 to 8% of the time, which decides a run that is nearly full.

**Under the light load** a write took 25 ms to reach a peer's step, and 103 ms more until that peer's next save. All the work took 2 ms.

**Among 100 replicas,** on a line of 50 ms, these are the mean waits in ms, and those of the slowest 2%.

| how it came | share | until listed | then until its bytes come | for its parents | for a save | fsync and fold |
| --- | --- | --- | --- | --- | --- | --- |
| from its author | 14% | 105; 133 | 0 | **105; 258** | 33; 50 | 9; 17 |
| second hop | 7% | 234; 290 | 28; 101 | 25; 75 | 34; 48 | 9; 18 |
| later, or by a stripe | 78% | 261; 359 | 60; 164 | 38; 76 | 33; 48 | 9; 12 |
| pulled | 1% | 221; 317 | 235; 386 | 19; 7 | 31; 42 | 10; 29 |

So the first hop is the line's 50 ms, by estimate 30 for the steps at its two ends, and about 25 for the commit and for lost packets, which were not told apart. The write then waits as long again for its parents.
**A step's length counts about nine times in the median:** steps of 60 ms in place of 30 took the median from 383 to 616 ms, and in the simulator from 310 to 454.

**A commit's tail is the disk's, and then the processor's.** With the folders in memory, the same run met both bars.

| `field --nodes 100` at 9044cead | p50 | p99 | commit p99 | µs an operation |
| --- | --- | --- | --- | --- |
| on the disk | 383 | 681 | 97 | 123 |
| folders in memory | 305 | 512 | 25 | 106 |
| on the disk, with steps of 60 ms and saves of 120 | 616 | 929 | 292 | 108 |
| the same, with two copies and no relaying | 583 | 879 | 33 | 103 |

On the disk, the slowest 2% of the writers' saves spent 20 ms waiting for the save before, 16 in their own fsync, 3 in SQL, 2 waiting for the step's lock, and 6 staging and folding the peers' operations that they took along.
At peak the journal fills a lap every 2.3 s, and the save that fills it makes five more fsyncs in a row, under the save lock. Each of those took 5 to 12 ms on average on the full machine.

## The rule

A replica waits in proportion to how scarce its processor time is. [The package's comment](../internal/node/pace/pace.go) states the rule. There are two signs of scarcity:

- **The share of the time for which a step is due or running.** The share includes the waits for a processor, so it sees a throttle and stolen time alike. The gap is 60 ms times the share over the rest, from 1 to 80 ms. Saves are spaced out faster, to 250 ms, since an operation waits for a save only once.
- **The machine's load,** from `/proc/stat`. By queueing theory a light process waits little until its machine is nearly full, so hundreds of eager replicas would fill the machine first. From a load of 60% a replica takes the old cadence. This reasoning was not tested by a run without the sign.

Only news is acted on at once: a frame, a local write, or a save that is due. Timers keep the old cadence, so an idle replica takes no more steps, and a liar who lists what never comes gains none. Leaves and hubs keep the old cadence too.

| | before | after |
| --- | --- | --- |
| `field --nodes 10 --rate 200 --link none`: p50; p99 | 114; 241 | **6.7; 13** |
| its µs an operation | 241 | **730** |
| `field --nodes 12 --rate 8`: p50; p99 | 175; 512 | 57; 366 |
| its µs an operation | 1,134 | 1,655 |
| `field --nodes 100`, folders in memory: p50; p99; commit p99; µs | 305; 512; 25; 106 | 345; 592; 45; 117 |

Acting at once costs three times the processor, and an fsync for nearly every operation, on a machine that has nothing else to do. The last row compares runs on different machines, and had steps of 28 ms and saves of 56, where the old build had 30 and 64.
The load that counts as crowded was then lowered from 65 to 60%, which gives about 31 and 63 there. An idle replica was not measured.

## Under shortage

**Longer steps save little.** In a profile of 20 busy replicas, the work that is fixed for each step, frame or save was about a tenth. Pacing cannot make a replica of 140 µs an operation keep up on a sixth of a core.
These changes came with the rule.

| change | evidence |
| --- | --- |
| Threads that a burst has left are ended | A process kept 35 to 45 threads, and each stop and resumption by the lab's throttle woke them all: a fifth of its time, by `perf`. It now keeps 7 to 10. The gain itself was not measured |
| A replica that is short takes saves of 2,048 operations while it writes, not 256, and lets 32 MB of garbage gather | Not measured apart |
| A replica that is short goes on relaying, and stops only once it is behind | The simulator, below |
| Slow steps are not taken for a queue on a link | The counts below. The form that was kept was not measured |

`sim latency --nodes 120 --rate 2000`, with some replicas forced to long steps, saves at every third step, and a strain. One seed; p50 and p99 in ms.

| a replica that is short | a tenth are short, steps of 80 ms | all are short, steps of 60 ms |
| --- | --- | --- |
| relays nothing, and takes two copies | 327; 657 | 558; 877 |
| **relays, and takes two copies** | 294; 624 | 528; 805 |
| and asks for young operations too | 308; 645 | 525; 841 |
| gives up nothing | 309; 634 | 454; 743 |

With no replica short, the figures are 277 and 518. A slow replica is seldom first, and does not push what its reader has listed, so it needs no rule to stop.

**Why half of the operations are pulled on crowded machines.** A link counted as having a queue once its receipts were 60 ms later than its quickest, and was then pushed no young operations. Slow steps at both ends are that late by themselves.
With `field --nodes 128` in memory, 91 to 97% of the links counted as queued, and there were 0.54 to 0.62 pulls for each operation. With a threshold of 200 ms, and readers that always wait for their stripes, those were 13% and 0.29.
The median fell from 604 and 681 ms to 530, but the p99 rose from 901 and 1,079 to 1,260, on a machine that was 6% idle. The threshold now grows with the replica's own steps, to about 150 ms there.

**A cap of 35 ms on the gap** was no better than 80 where the host stole time. The share then passed 60% sooner, so replicas gave up their copies, and the p99 was 2,539 ms against 1,359.

## One owner for saving

The save lock, the queue of writes, the projector and the latest snapshot moved to [package save](../internal/node/save/saver.go), which knows nothing of `Node`. A commit is sealed, written and finished by three calls, and the saver lets go of the step's lock between them.
Behaviour did not change. **The job is half done.** The speculator is still in `node`, clients' SQL still lets go of the lock through `Replica.Aside`, fourteen structs still hold a `*Node`, and the test still caps methods.

## Wrong guesses

- That a commit waits mostly for the peers' operations. Their fsync matters, and their processor time is an eighth of the tail. So a write's save still takes them along.
- That a gap of zero between saves was harmless. A zero time means "never" to the history, and a fake clock makes steps take no time, so the first save never came.
- That acting sooner could expose nothing. The alert `incomplete` was raised between the admission of a backlog and its save, which a test then saw in 9 runs of 40. A backlog now counts as arriving until it is saved, and the test passed 60 runs.
- That a test of thirty joins measured joins. Each joiner kept its slot at the inviter for 30 s, and the nineteenth met the test's limit of 30 s only because the first eighteen were slow. A joiner that has had everything now yields to the next after 3 s.

## What stands in the way

[Routes](routes-by-pruning.md) have since dealt with the third, and found the second to be small.

1. **The cost of an operation.** `overload --writers 40000 --nodes 20 --cores 0.2` needs under 100 µs. With all but the last change above it was still 3,000 to 7,000 operations behind after 30 s. `field --nodes 150` fills the machine, and 160 was not run. Measure again after each saving.
2. **The journal's checkpoint** is the likeliest cause of a commit's p99 on a busy disk. Give the journal two laps, so that one is checkpointed while saves go to the other. A smaller step is to let only the peers' saves end a lap. A local write also still waits for the fsync of a peers' save that is under way.
3. **A reader gives up on its stripes** once a quarter of its operations were pulled. Its pulls then race the pushes, which keeps that true: 22 to 48% of the steps among 128 replicas were in that state. Test that rule by itself.
4. **Finish the split of `Node`.** `importedFile`, `watched` and `Subscription` use few of its fields, and can go first. Then replace the cap on methods by a list of holders that may only shrink.

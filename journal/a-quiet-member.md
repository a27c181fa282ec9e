# A quiet member

## The problem

Most of the 40,000 devices follow one group, and see a few operations a second. At 4376b9f1, `field --nodes 12 --rate 8` took 1,750 to 2,370 µs an operation, by how busy the machine was, and 53 to 60 MB.
The bars are 0.4 of that time, and 45 MB. **Both are missed:** the time is 0.6, and the memory 52 to 55 MB.

A profile showed little work and much waking. A process that has slept finds its caches cold, and everything takes three to five times as long as at peak.
A step cost about 280 µs, a save with its change stream 700, and a frame 40 to send and to receive. An operation paid for three steps, most of a save and six frames.
The roofline is one waking with one frame, one signature, one upsert and one fsync, which is about 490 µs.

## Each change by itself

The variants ran side by side on a busy machine, once each, for 30 s. Two copies of one program differed by 7%, so the small gains are not certain.

| change | µs before | after | its price |
| --- | --- | --- | --- |
| read a socket before resuming its reader, and hold the links whenever a step is due anyway | 1,773 | 1,755 | |
| steps of up to 120 ms in place of 40, with a save at every other | 1,755 | 1,304 | 110 ms at the median and 250 at p99, while showing still waited for two thirds of the links |
| scrub the log through one buffer | 1,261 | 1,162 | |
| look at the load after each 50 ms of processor time, and not twice a second | 1,162 | 1,087 | a tuned process uses `SIGVTALRM` on Linux |
| bare entries wait four steps, unless the reader pulls | 999 | 923 | none seen; it saves a fifth of the bytes |
| *not kept:* a save at every third step | 923 | 881 | 70 ms |
| *not kept:* steps of 160 ms | 923 | 881 | 45 ms at the median, 30 at p99 |
| *not kept:* steps of 80 ms, and a save at every third | 923 | 1,051 | it gains 70 ms at p99 |

**The step goes as one over the square root of the rate** (`engine/cadence.go`). That minimises a fixed cost for each step plus a delay for each operation. It is 20 ms from 900 operations a second, and 120 ms below 25.
A replica with few links waits less, so two devices talk as quickly as before.

## A real group has more links

With 40 replicas that choose 20 peers each, all the above gained only a tenth. Half of the time went on links: each had several frames a second of bare entries or credit, and each new link brought three seconds of short steps.
So short steps now last only until the link's lists are level, and bare frames are spaced so that all links together get about one a step. A peer's own writes are acknowledged as soon as before.

These are single runs of `sim latency --nodes 60 --rate 8 --length 40s --warmup 6s`.

| | median, ms | p99 | steps a second | frames, thousands | bytes an operation |
| --- | --- | --- | --- | --- | --- |
| steps of 40 ms, two stripes | 171 | 431 | 25.6 | | 2,069 |
| steps of 120 ms, entries every four steps | 291 | 661 | 10.3 | | 1,544 |
| steps of 120 ms, or 40 while something listed is missing; entries every 200 ms | 252 | 555 | 13.6 | 238 | 1,793 |
| and bare frames a second apart, unless the reader has pulled within 10 s | 258 | 572 | 12.7 | 143 | 1,271 |
| within 2 s | 260 | 577 | 12.2 | 118 | 1,158 |
| **and three stripes** | **247** | **477** | **10.6** | **123** | **1,223** |
| four stripes | 239 | 441 | 10.0 | 125 | 1,439 |

The third stripe is nearly free, because its frames carry the entries that would otherwise need their own, and it spares most pulls.

## The result

4376b9f1 and the new build ran side by side, three times for 40 s, on a machine with three times as much work as cores.

| `field --nodes 12 --rate 8` | 4376b9f1 | now |
| --- | --- | --- |
| µs an operation | 2,213; 2,371; 2,079 | 1,336; 1,453; 1,217 |
| median, ms | 279; 296; 286 | 183; 193; 185 |
| p99, ms | 425; 738; 525 | 557; 595; 541 |
| bytes an operation | 1,075; 1,038; 1,015 | 675; 699; 686 |
| MB | 60; 60; 59 | 54; 54; 55 |

On a calmer machine 4376b9f1 has a p99 of 415 to 456 ms, so **the p99 of this run is about 100 ms worse.** Its tail is the few pairs of replicas with no link between them, which pull.

With `--nodes 40 --discovery`, in one such pair of runs, an operation took 1,440 µs against 2,648. The median was 256 ms against 423, and the p99 598 against 1,158.

## With liars

These pairs also ran side by side on the busy machine, and every run was `ok`. The new build has all the other changes since 4376b9f1 too.

| | 4376b9f1 | now |
| --- | --- | --- |
| `equivocate --nodes 20`: p99, ms; branches stored | 632; 5 | 400; 6 |
| `thief`: p99 of three runs | 4,166; 482; 507 | 5,218; 419; 404 |
| `hostile`: p99 of four runs | 929; 610; 7,079; 470 | 929; 897; 3,212; 613 |
| `hostile`: growth, MB | 41; 49; 51; 48 | 53; 49; 51; 51 |

**The p99 of `hostile` is worse in the two calmest pairs,** and is over twice the calm p99, which has fallen from about 295 ms to 235. The cause was not found.
In the last pair, quiet steps of 40 ms gave 910, and the old batch of 128 on a device that writes gave 667.

## Where the rest goes

Of 1,290 µs in the last profile, saves take 240, local writes and streams 240, and admitting 190. Those alone are 0.3 of the old cost. The rest of the step takes 300, the scheduler and its monitor 145, the collector 70,
and the first pass of the scrubber 65. Two things were reasoned about and not built. Skipping idle links in `Flush` would save about 60 µs, but every change in the engine would have to rouse the links that it concerns.
A kernel timer for the step would spare the monitor thread a waking, about 30 µs.

Of the memory, 30 to 32 MB are pages of the program's file, which all processes on a machine share. A replica's own memory is 22 MB, so 190 replicas need about 4 GB.

## Wrong guesses

- That the empty reads mattered, and called for a poller of our own. All reads of all sockets take about 20 µs an operation in the kernel, once steps are few.
- That the garbage came from operations. Much of it was the scrubber's, which took a new buffer for each 256 KB of the log.
- That a quiet network should push less than a busy one.

## A second pass

At 96742fc5 the run cost 0.69 of the release, and 940 to 1,540 µs by its seed. A trace of every step and frame showed why the seed mattered: **one liar set the cadence.**
It listed operations that never came, so steps stayed 40 ms apart, and its claim of a backlog brought five pings a second. Each new link also brought up to 3 s of the shortest steps.

Whole networks ran side by side on a busy machine, with the same seed.

| change | µs before | after | |
| --- | --- | --- | --- |
| short steps only for an exchange under 0.7 s old, and no pings for a claimed backlog that lists nothing | 941 | 807 | 11 steps a second, from 18.6. The median rose by 30 ms, to what it is with no such liar |
| credit, notes and bare entries share a frame | 807 | 791 | with the above, 25 frames a second, from 36 |
| a timerfd for the step, which leaves the runtime's monitor thread asleep | 833; 909 | 801; 875 | at 150 operations a second, 2% and a fifth of the context switches |
| alerts count only the new operations' authors again; less garbage in the scrubber, scopes and a live query's difference | 801; 875 | 776; 837 | up to 2 MB on a quiet replica with 40,000 writers |
| *not kept:* huge pages for the program's text | 1,009 | 1,034 | |
| *not kept:* timers up to 8 ms late, not 2 | | | 0.5% at 150 a second |

The release took 1,439 and 1,635 beside the fourth row, so **the cost is 0.52 of it, and the bar of 0.4 is still missed.** On a quiet machine it is [0.45](cost-against-the-release.md).

The lab cannot make one group of 66. The nearest is `field --nodes 66 --discovery --rate 3 --history 5000`, where a member took 4.4 ms of each second, against 5.2 at 96742fc5, in one pair of runs. The greatest memory rose from 63 to 68 MB. With no writes at all, one with 18 peers takes 1.7 ms in its first minute, of which half is steps and a sixth finding and linking to peers.

**The rest** is flat: admitting 14%, saves 17, local writes 9, streams 6, `Flush` 9, frames 13, the review of peers 4, the scheduler 11 (before the timerfd) and the collector 5. Most samples are at the first instructions of a function, so the code itself is cold.
These were reasoned about and not built.

- Steps of 240 ms with a save at each, in a network where all hear the authors, would reach about 0.43. It would add 250 ms to each pull, and do nothing for a real group.
- Skipping `Flush` in a step that has read only bare frames would save 3% here, and 6 to 9% at 3 operations a second.
- One `poll` cannot replace the empty reads, since a held socket's low-water mark hides its bytes from that call too.

**Memory is 54 MB, against 45.** Of that, 31 MB are pages of the program's file, which all processes share. The heap is 7 MB, and most of the rest is outside it, for 40,000 grants and SQLite. Unmapping the file's pages would meet the bar and save nothing, so that was not done.

Moving credit to the front of a frame made a test with thirty liars fail. It had passed by luck: a full form was thrown away whenever another link's copy came in the same step, so an honest link could lose thirty times over. It now waits for that copy's verdict.

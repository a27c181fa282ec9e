# The whole replica, timed beside the release

The aim is half of the cost of 4376b9f1. Each build ran with its own lab, alternately, three times, on a virtual machine of 32 cores that ran nothing else. Every run was `ok`, unless it says otherwise.
The figures are medians, with the worst run in brackets. The newer lab's operations name lives, so they are a little more work.

## caf34bae against 369cd44b

Here the old build is caf34bae. The two ran in turn, three times each, and the machine's host was busy.

| | caf34bae | 369cd44b |
| --- | --- | --- |
| `field --nodes 100`: p99, ms | 1,085, 3,071 and 1,352 | 604, 1,199 and 712 |
| a commit's p99, ms | 164, 504 and 509 | 156, 324 and 228 |
| bytes an operation | 836, 627 and 703 | 609, 640 and 601 |
| `crowd`: µs an operation | 110, 151 and 142 | 205, 150 and 144 |

`hostile`, `thief`, `equivocate`, `storm` and `rejoin` ran side by side, and were all `ok`, with median delays no worse. `rejoin` took 8.8 s against 10.1.
Three medians are worse: a thief grew a folder by 37 MB against 28, `hostile` grew memory by 54 MB against 46, and `storm`'s longest write took 189 ms against 127.

The rows of `thief`, `hostile`, `backlog` and `rejoin --missing 10` in the benchmarks are from four runs at a time, on 8 cores each. The host was starving the machine during the first of their three rounds, which gave nearly every worst figure.

**A batch that was thrown away.** `equivocate` was put on 8 cores too, by mistake: it has 100 replicas. Its calm p99 was 1 to 21 s, and all six runs with nested forks ran out of time before they had converged.
The runs beside it shared its disk, so that a join made 13,000 to 32,000 operations a second, and one restart took 44 s. None of these is published.

At 6c07f287, on 10 cores beside a surge, `crowd --history 1000000 --authors 40000 --seconds 20` took 150, 144 and 140 µs an operation, and 128 to 133 MB.

## From d1b82ab3 to 24fb7ae7

The benchmarks had its figures, and those that were replaced are in [figures/d1b82ab3](figures/d1b82ab3/). Every run of the newer build that ended was `ok`, but for the surge. Two of the release's did not converge in time.

The machine was to be had for under two hours, so several runs are shorter than their defaults, light ones ran side by side, and a join took a million operations and not twelve.
The release ran once in `overload` and in the stall, both times on a starved host, so those two say little about it. Its lab was given one more line, which reports the phones' bytes.
Of the runs on that machine, only the fields that are in `docs/results` and [figures/unlanded](figures/unlanded/README.md) were kept. A first surge was stopped by our own time limit after 330 s, of which 225 are its load. We do not know how it fared.

### Where the rest of the time goes

No new profile was taken. Each cause is from the entry that its row links to.

| missed bar | reached | where the rest is |
| --- | --- | --- |
| `crowd`: half of the processor time | 0.67 | [Of 128 µs](where-a-peers-operation-goes.md#where-the-rest-goes), signatures take 17, parents 24, admitting and saving 23, links 16, the collector 6, and the tables, streams, sockets and scheduler 42. Outside cryptography no function has over 2.5 |
| `crowd`: 128 MB | 137; 173 embedded | [An app keeps Go's own setting of the collector](memory-at-12-million.md), which leaves more garbage. Why that is 22 MB more than in the release was not looked for |
| A quiet member: 0.4 of the time; 45 MB | 0.48; 56 | [Saves, local writes and admitting](a-quiet-member.md#where-the-rest-goes) alone are 0.3 of the old cost. Over 30 MB are pages of the program, which processes share |
| A join: three times as fast | 2.3 | [The step's lock](backlog-pipeline.md#where-the-rest-of-the-time-goes) is held nine tenths of the time, and nearly half of that is the lists' price |
| `rejoin`: 7 s | 9.0 | [The line needs 5.5 s](rejoin.md), and TCP takes about three to reach its rate with 2% loss |
| 100 replicas: 550 ms; a commit in 50 | 684; 250 | The machine is a sixth idle, so [a write waits for a core](a-hundred-on-one-machine.md), and then for the shared disk. At 577a29b5 another host gave 604 and 100. The two builds were not run side by side, so a loss since then is not ruled out |
| 160 replicas: 1 s | 6.6 s | The machine has 90 µs for an operation, which takes 100 |
| `overload`: 15 s | 20 and 24 | A starved replica is a minute behind, and [saves nothing by its large batches](where-a-peers-operation-goes.md#where-the-rest-goes) |
| The stall: 15 s | 23, never, never | A replica needs 0.65 of its time in the calm, and [an operation of a backlog costs 15 to 35% more](recovery.md), which leaves little to drain with. One run was behind before the stall. The other was on a quiet host, and went from 11.7 s to 6.7 in 40 s |
| The surge: 60 s | never, and not `ok` | Not traced. The p99 was already 7 s before the surge. Once the writes had stopped, the replicas gained only about 1,200 operations a second, with the machine 43% idle. That is less than they took in the calm, so a backlog of that length may cost more than the 35% above |
| Phones: 800 ms; groups: 700 | 888; 906 | Not traced. The machine had time to spare, so we suspect the phones' narrow lines |
| CSV: five times `sqlite3` | 9.7 | [A row is read three times, and its SQL runs twice](what-calls-cost.md#where-the-rest-goes) |
| Inserts: three times `sqlite3` | 3.4 by Hrana, 4.2 by TypeScript | Not traced. Plain HTTP takes 2.2 times, so the rest is in those two ways themselves |

A stolen volunteer grew a folder by 30, 32 and 37 MB, against a bar of 32 and the release's 24. [The tables' checkpoints](where-a-peers-operation-goes.md) are the known cause of such growth.
Showing in `crowd` is slower than in the release because a replica waits 200 ms for its stripes before it pulls, and the played peers ignore stripes. Without that wait the p99 was about 140 ms. It stays, since it won among 1,000.

### An hour at peak

`crowd` ran at d1b82ab3 from one million operations to 8.2, on a busy machine. It was `ok`, at 136 µs an operation, and memory was level. It was sampled every ten seconds.

| minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| MB, least and most | 106, 158 | 115, 149 | 117, 157 | 120, 130 | 122, 131 | 124, 133 |

The least still rises by 2 MB in ten minutes, which is under 2 bytes for each operation of the history.

## At 577a29b5

The seeds were random. `field --nodes 100` had the machine to itself. The two runs of `crowd`, the quiet member and `storm` ran at the same time, and so did `history` and `rejoin`.

| run | figure | 4376b9f1 | 577a29b5 | ratio | bar |
| --- | --- | --- | --- | --- | --- |
| `crowd --history 1000000 --authors 40000`, 20 s | µs an operation | 191 (198) | 134 (135) | 0.70 | half |
| | MB | 115 (116) | 117 (127) | | 128, at 12 million |
| | bytes an operation | 522 | 912 (917) | | 1,000 |
| | p99 of showing, ms | 148 (165) | 298 (348) | | |
| the same with `--parents 120` | µs an operation | 172 (177) | 116 (120) | 0.67 | |
| | p99 of showing, ms | 131 (133) | 346 (346) | | |
| `field --nodes 12 --rate 8`, 20 s | µs an operation | 1,996 (2,072) | 893 (898) | 0.45 | 0.4 |
| | MB | 52.4 (53.3) | 54.1 (54.4) | | 45 |
| | p50; p99, ms | 264; 445 (454) | 180; 497 (619) | | |
| `field --nodes 100`, 25 s | p50; p99, ms | 1,118; 3,789 (13,029 ‡) | 309; 604 (619) | | 550 |
| | a commit's p99 | 734 (1,919 ‡) | 100 (103) | | 50 |
| | µs an operation | 147 (155 ‡) | 110 (111) | 0.75 | |
| | bytes an operation | 336 | 886 (899) | | 1,000 |
| `field --nodes 160`, 15 s, once | p50; p99, ms | | 4,358; 8,865 | | 1,000 |
| `history --history 1000000` | operations a second | 27,151 (25,474) | 52,986 (50,796) | 1.95 | 3 times |
| `rejoin` | seconds | 10.6 (10.6) | 9.2 (10.5) | | 7 |
| | round trips | 5.65 (5.79) | 4.43 (4.93) | | 5 |
| `storm` | ms to apply | 944 (1,091) | 504 (541) | 0.53 | half |

‡ The host stole 13% of the time in that run.

**Every bar on time is still missed, but for the round trips.** One of the three runs of `field --nodes 100` met both of its bars, at 525 and 41 ms.
**Showing in `crowd` takes twice as long at p99 as it did.** Saves are now 64 ms apart at peak, which can explain about 50 ms of that. The cause of the rest was not looked for.

## At 60a0dbd2

| run | figure | 4376b9f1 | 60a0dbd2 | bar |
| --- | --- | --- | --- | --- |
| `crowd --history 1000000 --authors 40000`, 15 s | µs an operation | 193 (204) | 161 (172) | half |
| | MB | 110 (111) | 117 (120) | 128, at 12 million |
| | bytes an operation | 519 | 834 | 1,000 |
| `field --nodes 12 --rate 8`, 20 s | µs an operation | 2,150 (2,859) | 1,476 (1,538) | 0.4 |
| | MB | 52.5 | 53.2 | 45 |
| | p50; p99, ms | 267; 432 (595) | 137; 456 (472) | |
| `field --nodes 100`, 25 s | p50; p99, ms | 1,318; 4,208 † | 807; 1,745 (1,997) | 550 |
| | a commit's p99 | 1,011 † | 795 (915) | 50 |
| | µs an operation | 147 † | 126 (129) | |
| | bytes an operation | 343 | 694 | 1,000 |

† The best of the three. The host starved the other two, whose p99s were 21 and 42 s.

**Every bar on time is missed.** The [fold](editing-leaves.md) went from 39 to 16 µs, and [admitting and saving](from-admit-to-the-log.md) from about 37 to 25. [Signatures and parents](intake.md) hardly moved,
and [stripes](stripes.md) added about 8. In a running replica each part costs about 1.7 times what it does in a loop. `crowd` still gives an operation 390 parents, where replicas now make about 138.

## Under attack

The same method, at 349bfa95, with 8 s of calm and 15 to 20 s of attack. Every run was `ok`.

| run | figure | 4376b9f1 | 349bfa95 |
| --- | --- | --- | --- |
| `hostile` | p99; calm p99, ms | 695 (1,267); 307 | 688 (791); 239 |
| | growth of memory; of the folder, MB | 41; 0.1 | 47; 2.8 |
| `equivocate` | p99, ms | 583 | 274 |
| `thief --role volunteer` | p99, ms | 447 (463) | 415 (497) |
| | growth of the folder, MB | 18.8 | 24.5 |

Both builds miss `hostile`'s bar of twice the calm p99 in these short runs. The folders grow more by [the checkpoints of the tables](where-a-peers-operation-goes.md).

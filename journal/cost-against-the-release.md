# The whole replica, timed beside the release

The aim is half of the cost of 4376b9f1. Each build ran with its own lab, alternately, three times, on a virtual machine of 32 cores that ran nothing else. Every run was `ok`.
The figures are medians, with the worst run in brackets. The newer lab's operations name lives, so they are a little more work.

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

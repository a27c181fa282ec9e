# The whole replica, timed beside the release

The aim is half of the cost of 4376b9f1. Each build ran with its own lab, alternately, three times, on a virtual machine of 32 cores that ran nothing else. Every run was `ok`.
The figures are medians, with the worst run in brackets. The newer lab's operations name lives, so they are a little more work.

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

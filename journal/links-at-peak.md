# What the links cost at peak

## The problem

Lists, sockets and the scheduler took about 32 µs of an operation's 203 in `field --nodes 16`, with 11 peers and 306 bytes an operation. Stripes then tripled the bytes, and had each record encoded for four links.
The aim was to halve the cost. **It is missed.** With stripes and 16 peers the same parts take 29 µs of 133, in `field --nodes 40`. The two profiles are from a busy machine, one run each.

Ciphers and system calls for 900 bytes take about 7 µs, and an entry should take some 20 ns at each end. So the roofline for 16 peers is about 8 µs.

## What was changed

These were not timed one at a time. The figures are from the two profiles, in µs for one operation on one link.

| change | before | after |
| --- | --- | --- |
| recent names lie in a ring in the order of their coming, and a batch of entries is taken in at once | 0.47 | 0.24 |
| an operation is described once for all lists (`feed/memo.go`); the second figure includes deciding on stripes | 0.14 | 0.11 |
| a record is encoded once for all lists that have skipped none of its parents; for all links together | 1.8 for one copy | 1.4 for about four |

Frames now come from a pool. A device that is writing takes in 512 copies without letting go of its lock, in place of 128, since second copies count and had cut a step's signatures into several batches.
A local write's save takes up to 128 operations that are due, which would otherwise need a save straight afterwards.

## A hundred replicas on 32 cores

Each row is one run of `field --nodes 100 --seconds 15`, with nothing else on the machine. The settings were switches that were not kept. The second group has the two changes for a device that writes, and cheaper signatures and tables too.

| least step | median, ms | p99 | commit p99 | µs an operation | idle; stolen |
| --- | --- | --- | --- | --- | --- |
| 20 ms | 2,565 | 7,707 | 1,393 | 166 | 4%; 4% |
| 30 ms | 1,085 | 2,142 | 586 | 143 | 7%; 2% |
| 40 ms | 933 | 1,727 | 475 | 142 | 8%; 1% |
| *at 4ceb8128:* 20 ms, as in the product | 1,032 | 2,565 | 1,325 | 127 | 12%; 8% |
| 40 ms, and a save at every other | 440 | 948 | 259 | 121 | 14%; 0% |
| 40 ms, and a save at each | 906 | 1,771 | 678 | 134 | 9%; 3% |
| the same with `GOGC=150`, for the lab too | 387 | 866 | 225 | 116 | 16%; 0% |
| 60 ms, and a save at each | 443 | 1,069 | 264 | 120 | 16%; 0% |

**The bars of 550 and 50 ms are missed.** So is the bar for 160 replicas, which had a p99 of 18 s with the first group's build and steps of 60 ms.
The lab takes four cores, which leaves 147 µs an operation for each of a hundred replicas, and 92 for each of 160. So the machine is full, and a few percent of stolen time decide a run.
The final build has not been run at this size, nor beside 4376b9f1.
Longer steps seem to help a full machine. The product's least step is unchanged, since stolen time spoilt the second comparison, and since long steps cost delay where there is room.

## Where the rest goes

Of the 29 µs, sending entries and records takes 6.8, receiving them 7.5, sockets and Noise 9.3, and the scheduler 4.8. No function has more than 1.3 outside the kernel.
A link costs about 1 µs an operation, so the next large gain is in fewer lists or fewer copies, and not in cheaper ones.

## Wrong guesses

- That slow commits came from work that all replicas do at the same count of operations. In a profile cut into quarters of a second, the largest such burst, the log's checkpoint, added only a quarter.
- That a full machine would make operations cheaper, by making batches larger. The slowest runs were the dearest.

# What the fixes of the third version cost

Each file in [bugs/](bugs/README.md) says what its own fix cost. This is the sum, as three benchmarks see it: b834b71 against af30682, which had most of
the fixes. The two ran alternately, three times each, on one otherwise idle machine of 32 cores. Every run was `ok`. All three figures are given, in the order of the runs.

    tidewatch-lab bench field --nodes 100 --seconds 30 --seed 1
    tidewatch-lab bench rejoin --seed 1
    tidewatch-lab bench storm --seed 1

| run | figure | b834b71 | af30682 |
| --- | --- | --- | --- |
| `field` | `p50_ms` | 1,187, 730, 738 | 1,135, 601, 1,037 |
| | `p99_ms` | 4,816, 1,299, 1,273 | 2,965, 957, 2,591 |
| | `commit_p99_ms` | 504, 254, 272 | 749, 236, 709 |
| | `cpu_us_per_op` | 145, 140, 135 | 144, 136, 142 |
| | `net_bytes_per_op` | 299, 307, 304 | 295, 308, 297 |
| | `rss_mb` | 115, 98, 99 | 107, 103, 106 |
| `rejoin` | `seconds` | 9.7, 9.8, 9.2 | 10.2, 9.3, 9.3 |
| | `round_trips` | 4.5, 4.5, 5.2 | 4.5, 4.3, 4.3 |
| | `rss_mb` | 226, 227, 223 | 229, 231, 233 |
| `storm` | `apply_ms` | 695, 775, 749 | 832, 749, 770 |
| | `undo_ms` | 840, 695, 805 | 811, 708, 767 |
| | `write_max_ms` | 121, 147, 119 | 140, 119, 142 |
| | `commit_p99_ms` | 63, 64, 65 | 80, 69, 65 |

`rejoin` takes about 5 MB more, and `storm`'s commits are a few milliseconds slower. The latency of `field` cannot be judged from these runs. It leaves the machine only 6 to 10% idle,
and its three slow runs were the three in which the virtual machine waited longest for its host (over 40 s in all, against 1 to 22 s). Its median p99 was twice as high after the fixes, and its best run was the quickest of the six.

## Under attack, with the fourth version's fixes

These are b834b71 against 819616f5, in the same way. Every run was `ok`.

    tidewatch-lab bench equivocate --calm 10 --seconds 20 --history 10000 --seed 1
    tidewatch-lab bench hostile --calm 10 --seconds 30 --history 10000 --seed 1

| run | figure | b834b71 | 819616f5 |
| --- | --- | --- | --- |
| `equivocate` | `p99_ms` | 580, 580, 577 | 586, 586, 583 |
| | `commit_p99_ms` | 11.7, 11.4, 10.9 | 15.0, 14.7, 17.8 |
| | `rss_mb` | 79, 75, 76 | 83, 82, 84 |
| | `branches_stored` | 5, 5, 5 | 5, 5, 5 |
| `hostile` | `p99_ms` | 489, 458, 454 | 525, 522, 644 |
| | `commit_p99_ms` | 6.2, 6.7, 7.7 | 9.2, 8.4, 9.0 |
| | `rss_mb` | 108, 105, 104 | 118, 113, 114 |

The two together took 15% more of the processors. The slower commits fit the second fsync of each save, though that was not measured alone.

## The three benchmarks again

These are the first three commands, for b834b71 against 26e39281, alternately on one machine of 32 cores. Every `rejoin` and `storm` was `ok`, and every command exited with 0.

| run | figure | b834b71 | 26e39281 |
| --- | --- | --- | --- |
| `field` | `p50_ms` | 3,133, 967, 962 | 2,965, 3,228, 3,904 |
| | `p99_ms` | 14,256, 1,807, 3,751 | 13,359, 15,599, 16,481 |
| | `commit_p99_ms` | 906, 375, 502 | 1,595, 2,017, 2,275 |
| | `cpu_us_per_op` | 159, 138, 141 | 158, 157, 158 |
| | `net_bytes_per_op` | 296, 299, 302 | 308, 307, 304 |
| | `rss_mb` | 145, 100, 108 | 150, 146, 155 |
| `rejoin` | `seconds` | 9.9, 10.1, 9.6 | 9.4, 9.9, 10.6 |
| | `round_trips` | 4.4, 5.9, 4.4 | 5.1, 5.9, 13.2 |
| | `rss_mb` | 226, 228, 221 | 239, 232, 247 |
| `storm` | `apply_ms` | 787, 739, 805 | 834, 804, 862 |
| | `undo_ms` | 764, 850, 839 | 869, 819, 776 |
| | `write_max_ms` | 153, 116, 144 | 166, 157, 149 |
| | `commit_p99_ms` | 64, 62, 72 | 100, 97, 78 |

**`field` is clearly worse.** Its 100 replicas leave this machine almost no room, and with the fixes they fell behind in all three runs, against one of three before. Its median p99 is four times as high, as is that of a commit.
An operation takes about 12% more of the processor, and a save has more fsyncs. Which of those tips it over was not measured, nor was a machine with room to spare. The virtual machine waited for its host for 67 to 137 s in each run.
The 13 round trips of one `rejoin` have not been explained.

## The fixes after 7a117e8e

`field --nodes 50 --seconds 30`, `rejoin` and `storm` were run one after another for 7a117e8e and a8c9b102, alternately, three times each. Every command exited with 0. Their own figures were not kept, so this says nothing of latency.

| figure, for the three together | 7a117e8e | a8c9b102 |
| --- | --- | --- |
| seconds | 158, 114, 108 | 150, 107, 109 |
| seconds of the processors | 1,235, 1,003, 958 | 1,167, 963, 1,001 |

That shows no difference. The costs that were measured alone are in each bug's file. The largest is that of [spoilt-length-deafens-link](bugs/spoilt-length-deafens-link.md): a link on loopback carries 500 MB/s, where it carried 840.

## With nearly all of the fourth version

These are the same three commands, for b834b71 against 3e4eca7b, in the same way. Every run was `ok`. The few fixes that followed are of repairs, imports and schemas.

| run | figure | b834b71 | 3e4eca7b |
| --- | --- | --- | --- |
| `field` | `p50_ms` | 607, 681, 716 | 1,193, 1,248, 780 |
| | `p99_ms` | 957, 1,112, 1,175 | 4,003, 5,431, 1,352 |
| | `commit_p99_ms` | 173, 214, 241 | 883, 870, 484 |
| | `cpu_us_per_op` | 136, 134, 133 | 144, 146, 138 |
| | `net_bytes_per_op` | 309, 306, 304 | 333, 328, 336 |
| | `rss_mb` | 96, 97, 99 | 119, 124, 105 |
| `rejoin` | `seconds` | 13.4, 11.3, 9.6 | 10.6, 10.6, 9.7 |
| | `round_trips` | 4.7, 5.4, 4.9 | 5.5, 4.5, 5.6 |
| | `rss_mb` | 225, 226, 221 | 246, 248, 232 |
| `storm` | `apply_ms` | 833, 812, 813 | 1,048, 910, 824 |
| | `undo_ms` | 829, 718, 735 | 906, 907, 891 |
| | `write_max_ms` | 147, 127, 134 | 210, 195, 162 |
| | `commit_p99_ms` | 84, 70, 67 | 145, 113, 91 |

**`field` is worse in every run.** Its median p99 is 3.6 times as high, and that of a commit four times. An operation takes 7% more of the processor, and 9% more bytes.
A `storm` takes 12 to 23% longer, and `rejoin` 20 MB more. Which fixes cost what was not measured.

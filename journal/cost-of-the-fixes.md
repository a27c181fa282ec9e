# What the fixes after d1b82ab3 cost on the main path

Several fixes touch admission, the fold or the gate on answers. Each bug's own file has its other costs.

    tidewatch-lab bench field --nodes 20 --rate 2000 --seconds 20 --history 20000

The two builds ran alternately on a virtual machine with 32 cores of an AMD EPYC, and nothing else. All six runs were `ok`.

| | d1b82ab3 | f5c95cec |
| --- | --- | --- |
| p99, ms | 411, 404, 430 | 438, 406, 417 |
| median, ms | 186, 192, 210 | 212, 194, 192 |
| commit p99, ms | 31, 16, 21 | 21, 21, 25 |
| processor time for each operation, µs | 153, 134, 141 | 145, 147, 157 |

The medians of the runs differ by 1.5% in the p99 and by 4% in processor time, which is less than the runs of one build differ.

A second comparison ran in the same way, with rules 3, the lists of keepers and the saves that gather. All six runs were `ok`.

| | d1b82ab3 | 66131cd1 |
| --- | --- | --- |
| p99, ms | 375, 421, 392 | 371, 385, 430 |
| commit p99, ms | 21, 16, 15 | 19, 20, 18 |
| processor time of the whole run, s | 208, 190, 184 | 200, 204, 184 |

A third ran with the checks for applied conflicts, handovers and late backlogs. All six runs were `ok`.

| | d1b82ab3 | 235dc1c2 |
| --- | --- | --- |
| p99, ms | 400, 406, 419 | 419, 381, 409 |
| commit p99, ms | 24, 16, 19 | 24, 22, 23 |
| processor time of the whole run, s | 234, 193, 205 | 239, 212, 223 |

The newer build took more processor time in each pair, by 2 to 9%.

## A thousand processes on one machine

    tidewatch-lab bench field --nodes 1111 --rate 30 --seconds 60 --history 10000 --liars 10 --churn 10 --partition 30 --partition-at 30 --settle 120 --seed N

That has 1,000 replicas and 111 liars, with kills, and a cut that lasts until the writes stop. It ran only at 957e019d, so it shows no cost.

| seed | writes saved | lost | converged in, s |
| --- | --- | --- | --- |
| 1 | 1,912 | 0 | 4.02 |
| 2 | 1,954 | 0 | 3.85 |
| 3 | 1,943 | 0 | 4.23 |

## The fixes since b0b9117f

These cover all the changes up to 3d2e3fb5 together, among them the lease of `synced`, the check of tokens, the earlier feeder and the save lock's becoming a channel. None was timed by itself here.
On 32 cores of a busy host, three runs each, in turn, with random seeds, all `ok`.

| run | | b0b9117f | 3d2e3fb5 |
| --- | --- | --- | --- |
| `field --nodes 100 --seconds 20` | median, ms | 780; 326; 274 | 541; 434; 233 |
| | p99, ms | 3,568; 716; 598 | 1,502; 972; 484 |
| | µs an operation | 128; 118; 118 | 117; 121; 115 |
| | memory, MB | 185; 163; 156 | 173; 159; 143 |
| `field --nodes 10 --rate 200 --link none --seconds 8` | median, ms | 7.0; 7.0; 6.3 | 6.8; 6.8; 7.0 |
| | a commit's p99, ms | 4.7; 4.8; 4.3 | 4.6; 5.0; 4.8 |
| | µs an operation | 854; 883; 805 | 862; 869; 866 |

No cost shows. But the delays among 100 replicas follow the host more than the build, so those runs could not show a cost of 30 ms.

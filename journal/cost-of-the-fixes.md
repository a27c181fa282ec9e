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

Nothing was timed on 1,000 replicas.

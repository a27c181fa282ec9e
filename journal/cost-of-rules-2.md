# What rules 2, the journal and the floor cost a whole replica

## The problem

[Lives](lives.md), [conflicts](conflicts-and-settlements.md), [grants in the root](membership-in-the-root.md), [the journal](one-journal.md) and [the floor](the-floor.md)
were built at the same time, to mend wrong answers. Only parts had been measured, on a loaded machine. The question was what they had made worse together.

## What was found

Every one of the 60 runs was `ok`. No delay and no rate was clearly worse, and no code was changed. These are the medians that moved.

| figure | 4376b9f1 | now | cause |
| --- | --- | --- | --- |
| Bytes written to disk for an operation, `field --nodes 100` and `crowd` | 700 and 1,094 | **1,046 and 1,573** | The journal holds two more copies of each save's frames |
| The same, `field --nodes 40` | 1,080 | **1,240** | The same |
| The same, with groups and for a quiet member | 500 and 9,311 | 359 and 8,118 | A small save dirties fewer files |
| Bytes on the network for an operation, `field --nodes 40` | 324 | **338** | An update names its life, in 11 bytes. There are also 7 to 11% more packets |
| Peak memory in MB, `field --nodes 40` | 87 | **93** | Not profiled. It is 1 to 8 MB more in the other benchmarks. The journal keeps up to 1 MiB of frames, and the answers |
| The folder after a join of 300,000, in bytes an operation | 471 | **484** | The journal's 2 MiB are 7 of those, and do not grow |
| Processor time for an operation, in µs | | **2 to 3% more** with 40 replicas, 8% with 100, 2 or 12% in `crowd` | Not established: see below |
| The same, with groups | 90 | 76 | Probably the fsyncs, and the notices that are gone |
| `commit_p99_ms`, `field --nodes 40` | 28 | 17 | One fsync for a save |

The causes come from reading the changes. None was measured by itself, except as the other entries say.

## How it was run

Each series took turns between 4376b9f1 (*old*) and a later commit (*new*), three times, with seeds 1 to 3 and no warm-up run. Each commit ran under its own lab, with its own cache of histories.
Each series had a fresh virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else, though its host had other tenants. So compare only within a series.
A command is `tidewatch-lab bench` and the words given, with `--seed N --json`. The runs are much shorter than the defaults in [docs/benchmarks.md](../docs/benchmarks.md).

### First series: fcf9c455

| run | figure | old | new |
| --- | --- | --- | --- |
| `field --nodes 100 --seconds 20` | `p50_ms` | 2,723, 1,555, 1,400 | 2,048, 1,862, 1,400 |
| | `p99_ms` | 9,847, 5,218, 5,063 | 7,479, 6,437, 4,336 |
| | `commit_p99_ms` | 1,762, 1,175, 1,509 | 1,472, 1,279, 981 |
| | `cpu_us_per_op` | 166, 149, 149 | 162, 161, 155 |
| | `rss_mb` | 126, 116, 122 | 127, 129, 118 |
| | `net_bytes_per_op` | 337, 340, 334 | 344, 361, 342 |
| | `disk_write_bytes_per_op` | 664, 700, 724 | 1,020, 1,046, 1,078 |
| | `converge_s` | 3.5, 1.7, 1.4 | 2.8, 2.7, 1.6 |
| | `machine_idle_percent` | 6.2, 6.9, 7.1 | 5.3, 4.1, 4.2 |
| `storm --history 100000 --seconds 4` | `apply_ms` | 731, 822, 685 | 803, 712, 781 |
| | `undo_ms` | 686, 621, 653 | 610, 622, 635 |
| | `read_p99_ms` | 7.3, 6.2, 16.6 | 6.0, 21.8, 48.4 |
| | `write_max_ms` | 165, 159, 170 | 139, 173, 192 |
| `rejoin --history 100000 --missing 100000` | `seconds` | 6.11, 6.50, 5.87 | 6.21, 5.88, 5.87 |
| | `round_trips` | 4.22, 5.87, 4.16 | 5.25, 3.92, 4.01 |
| | `net_bytes_per_op` | 160, 160, 160 | 160, 160, 160 |
| | `rss_mb` | 193, 182, 191 | 201, 195, 191 |

A hundred replicas filled this machine under both builds, so those delays measure a queue, and cannot show a small change. That is why later series use 40.
The reads during a storm may be worse. The ranges overlap, and the runs were not repeated.

### Second series: ef62dfbf

The last two benchmarks ran at the same time, on a machine that stayed 95% idle. `crowd` had `--profile` here and in the third series.

| run | figure | old | new |
| --- | --- | --- | --- |
| `history --history 300000` | `join_ops_per_s` | 28,224, 26,517, 28,292 | 28,047, 28,819, 26,226 |
| | `cpu_us_per_op` | 84, 90, 86 | 85, 82, 92 |
| | `rss_mb` | 194, 194, 200 | 202, 198, 209 |
| | `disk_bytes_per_op` | 464, 471, 472 | 494, 484, 483 |
| | `restart_s` | 0.89, 0.33, 0.54 | 0.38, 0.46, 0.77 |
| `field --schema groups --nodes 60 --rate 1000 --seconds 10 --warmup 3` | `p50_ms` | 299, 254, 278 | 295, 250, 267 |
| | `p99_ms` | 601, 544, 577 | 595, 538, 560 |
| | `commit_p99_ms` | 10.4, 11.0, 11.6 | 6.7, 6.7, 6.4 |
| | `cpu_us_per_op` | 92, 87, 90 | 81, 76, 74 |
| | `rss_mb` | 81, 81, 81 | 85, 83, 82 |
| | `net_bytes_per_op` | 52.0, 38.2, 37.0 | 54.0, 39.6, 38.1 |
| | `disk_write_bytes_per_op` | 510, 500, 494 | 420, 359, 348 |
| | `linked_s` | 8.9, 8.5, 8.9 | 4.5, 4.6, 4.6 |
| `field --nodes 12 --rate 8 --seconds 20` | `p50_ms` | 269, 269, 272 | 268, 269, 269 |
| | `p99_ms` | 436, 509, 482 | 432, 427, 443 |
| | `commit_p99_ms` | 13.4, 10.0, 11.9 | 6.4, 9.3, 7.5 |
| | `cpu_us_per_op` | 2,856, 2,395, 2,925 | 2,531, 2,635, 3,111 |
| | `rss_mb` | 53.5, 55.4, 54.1 | 55.5, 55.6, 56.4 |
| | `net_bytes_per_op` | 1,013, 977, 1,234 | 1,050, 1,006, 1,279 |
| | `disk_write_bytes_per_op` | 8,859, 9,311, 9,519 | 8,118, 8,060, 8,233 |
| `crowd --seconds 18` | `cpu_us_per_op` | 172, 153, 179 | 170, 192, 199 |
| | `rss_mb` | 91, 90, 92 | 93, 94, 95 |
| | `disk_write_bytes_per_op` | 1,067, 1,094, 1,097 | 1,531, 1,589, 1,573 |
| | `show_p99_ms` | 150, 150, 149 | 151, 156, 150 |

### Third series: ef62dfbf

The two ran at the same time, and left the machine 41 to 44% idle.

| run | figure | old | new |
| --- | --- | --- | --- |
| `field --nodes 40 --seconds 15 --warmup 3` | `p50_ms` | 385, 389, 371 | 373, 379, 362 |
| | `p99_ms` | 552, 546, 514 | 541, 533, 504 |
| | `commit_p99_ms` | 27.7, 28.2, 28.5 | 16.4, 17.1, 17.6 |
| | `cpu_us_per_op` | 195, 195, 196 | 193, 201, 203 |
| | `rss_mb` | 86, 87, 89 | 95, 92, 93 |
| | `net_bytes_per_op` | 314, 324, 340 | 331, 338, 357 |
| | `disk_write_bytes_per_op` | 1,080, 1,082, 1,079 | 1,240, 1,222, 1,247 |
| `crowd --seconds 20` | `cpu_us_per_op` | 182, 183, 183 | 186, 192, 186 |
| | `rss_mb` | 88, 92, 93 | 94, 93, 94 |
| | `disk_write_bytes_per_op` | 1,052, 1,067, 1,062 | 1,636, 1,657, 1,600 |
| | `show_p99_ms` | 149, 158, 161 | 153, 149, 156 |

### Fourth series: fdeb9d44

This looked for the added bytes on the network. Parents stayed the same. A cheaper save lets a replica make more of them, and the packets rose by the same share.

| run | figure | old | new |
| --- | --- | --- | --- |
| `field --nodes 40 --seconds 8 --warmup 2` | `p50_ms` | 385, 385, 368 | 383, 377, 360 |
| | `p99_ms` | 549, 544, 509 | 555, 533, 504 |
| | `commit_p99_ms` | 26.4, 24.3, 24.0 | 24.8, 16.3, 14.3 |
| | `cpu_us_per_op` | 206, 196, 192 | 210, 199, 189 |
| | `rss_mb` | 83, 81, 82 | 84, 83, 84 |
| | `net_bytes_per_op` | 321, 328, 345 | 335, 344, 362 |
| | `disk_write_bytes_per_op` | 1,067, 1,058, 1,055 | 1,158, 1,163, 1,161 |
| | `parents_per_op` | 11.3, 11.5, 11.8 | 11.3, 11.7, 11.8 |
| | a replica's saves | 675, 696, 695 | 721, 762, 762 |
| | thousands of packets | 419, 436, 467 | 448, 477, 517 |

## A wrong guess

In the second series `crowd` took 12% more processor time, and its profiles had more under `Pool.offerBatch`, so the ledger's new checks were suspected.
The third series found 2%. Its three profiles together give `Ledger.check` 0.55 s before and 0.59 s after, and `History.Admit` 2.50 and 2.15 s, of about 21 s.
The same unchanged signature check took from 0.87 to 1.25 s in the second series, so most of that 12% was the machine.

## For the next work on speed

- **The lab's own operations name no lives.** `rejoin` shows it: 160 bytes under both builds. So `history`, `rejoin`, `storm` and `crowd` leave out those 11 bytes, and fold their updates as orphans.
  In `field` the replicas make the writes, and pay in full. Have the lab write as a replica does before trusting the other four to a few percent.
- **The disk's bytes are the one large cost.** They buy the single fsync, and a save that survives one bad sector. `Journal.Save` copies frames of up to 128 KiB, and fsyncs the log for larger ones.
  A lower limit for saves with no write of the device's own would trade those bytes for a second fsync. It was not tried. `crowd` at 12 million operations wrote 1,800 bytes against a bar of 2,000, and will probably miss that now.
- **Look at the tables next.** The difference of two pairs of profiles put 9 µs an operation more under `Tables.Advance`. The second series had it ahead in two pairs of three. That is a lead, and no result.
- **Not measured:** histories of millions, 40,000 authors, phones, faults, attacks, more than one machine, and any run over 20 s.

# What the first version measured, commit by commit

This was the second half of the page on benchmarks, up to b2573d9. The lab of that time was kinder than the field: see
[a-harsher-lab.md](a-harsher-lab.md). Its traffic is now `--traffic even`.

## On one machine

These ran on a quiet 32-core AMD EPYC virtual machine, where `verify_us` is about 60. Each `field` run is

    go run ./lab/cmd/tidewatch-lab bench field --seconds 15 --warmup 3 --settle 15 --seed S --nodes N --rate R

with the flags shown. Figures are the median of seeds 1 to 3, with the worst in brackets, and **bold** misses its bar.
[figures/field.csv](figures/field.csv) has every such run. The runs are short, which flatters memory and disk. The machine
is a guest, and in some runs its cores waited for the host's, so runs near its capacity vary widely.

### The main job

100 replicas, 5 of them liars, at 2,000 writes a second. Commit e173ce5; every run was `ok`.

| | bar | no flags | `--churn 10` | `--congestion cubic` | `--link phone --rate 200` |
| --- | --- | --- | --- | --- | --- |
| `p99_ms` | 1,000; 2,000; 3,000; 5,000 | 681 (**2,153**) | 1,027 (1,693) | 892 (991) | 943 (948) |
| `p50_ms` | | 373 (820) | 409 (741) | 411 (497) | 492 (494) |
| `worst_replica_p99_ms` | 2,000 | 811 (**3,732**) | 1,352 (2,643) | 1,096 (2,391) | 1,027 (1,069) |
| `commit_p99_ms` | 50 | **105 (678)** | 183 (533) | 66 (171) | 7.9 (9.0) |
| `converge_s` | 5 | 0.8 (0.8) | 0.8 (0.9) | 0.9 (1.5) | 1.0 (1.1) |
| `cpu_us_per_op` | 2 × 59.3 | 117 (**138**) | 118 (133) | 111 (124) | 210 (229) |
| `net_bytes_per_op` | 400 | 221 (249) | 225 (247) | 230 (230) | 290 (299) |
| `disk_write_bytes_per_op` | 1,500 | 833 (843) | 902 (917) | 858 (868) | 3,286 (3,393) |
| `rss_mb` | 100 | 99.6 (**111**) | 126 (128) | 98.8 (99.1) | 68 (68) |
| `rate_reached` | 1,980 | 1,982 (**1,975**) | 1,739 (1,467) | 1,994 (1,991) | 200 (200) |
| `machine_idle_percent` | | 22 (9) | 19 (12) | 26 (17) | 87 (85) |

The three variants have a bar for `p99_ms` alone. Without flags, the commit time misses in every run, and CPU, memory and the
rate pass by a hair. This load is at the edge of the machine: the worst runs are those that left it least idle.
`rate_reached` counts up to the last answer, which under churn can wait for a restart.

Idle (`--rate 0`; 2a87797, on a busy machine), a replica used 0.11% (0.12%) of a core and received 137 (148) bytes a second.
The bars are 0.5% and 500.

**1,000 replicas at 100 a second miss the bar on this machine.** The 950 honest ones alone would need 34 cores. One run each, at e173ce5, with `--rate 100 --history 5000`:

| `--nodes` | `p99_ms` | `cpu_us_per_op` | `net_bytes_per_op` | `machine_idle_percent` | `ok` |
| --- | --- | --- | --- | --- | --- |
| 100 | 730 | 215 | 291 | 93 | true |
| 400, the most seen to hold | 836 | 268 | 322 | 67 | true |
| 1,000 | **7,222** | 357 | 508 | 4 | true |

They still do at 37704e1, in one run: p99 **4,250** ms, 333 µs and 463 bytes, with 4% idle. 600 hold, in one run: 832 ms, 263 µs and 319 bytes, with 51% idle.

100 replicas at 2,000 a second, alternating between two commits. The first run of each waited for the host's cores. All were `ok`.

| | `p99_ms` | `commit_p99_ms` | `cpu_us_per_op` | `net_bytes_per_op` | `rss_mb` |
| --- | --- | --- | --- | --- | --- |
| 5d72f69 | 709 (**3,133**) | **105 (924)** | **120 (146)** | 221 (255) | **100.4 (122)** |
| 37704e1 | **2,048 (2,286)** | **167 (224)** | **129 (135)** | 259 (265) | 90 (90) |

The worse delay and bytes at 37704e1 come from counting what sockets have yet to deliver (69d4ec4). On 90 replicas, that commit gave a p99 of
1,660 and 2,792 ms in two runs, and 629 in one without the counting. It was fixed in d010533 and 95ce967, and the comparison was made again. Every run
waited for the host's cores, `verify_us` ranged from 60 to 88, and only the gain in memory is clear.

| | `p99_ms` | `commit_p99_ms` | `cpu_us_per_op` | `net_bytes_per_op` | `rss_mb` |
| --- | --- | --- | --- | --- | --- |
| 5d72f69 | **1,146 (3,377)** | **279 (943)** | 129 (140) | 240 (251) | **104 (122)** |
| d66825e | 866 (**1,359**) | **120 (182)** | 125 (129) | 226 (233) | 82 (84) |

With 90 replicas, which leave a quarter of the machine idle, three single runs of 10 s from 95ce967 on gave a p99 of 586 to 601 ms, and a
commit time of 23 to 32.

### One replica among a thousand

`bench crowd --peers 24 --seconds 120`, with each commit's own lab, all six runs side by side on separate cores.
[journal/a-thousand-for-less.md](a-thousand-for-less.md) says what changed, and what the real network made of it.

| | `cpu_us_per_op` | `net_bytes_per_op` | `rss_mb` |
| --- | --- | --- | --- |
| 8aca9f1 | **207 (208)** | 368 (368) | **116 (118)** |
| 9b1b695 | **156 (157)** | 335 (336) | 86 (87) |

### Beside the baseline

The baseline is **5514792**, the first version that worked end to end. It floods every operation over every link.
It and 2a87797 ran alternately, each under its own commit's lab, with `--liars 0`.

| | 20 at 500/s: baseline | 2a87797 | 100 at 2,000/s: baseline | 2a87797 |
| --- | --- | --- | --- | --- |
| `p50_ms` | 137 (139) | 156 (160) | 10,404 (12,581) | 1,948 (3,343) |
| `p99_ms` | 229 (234) | 391 (394) | **19,535 (20,847)** | **4,272 (7,442)** |
| `commit_p99_ms` | 9.3 (9.9) | 8.8 (31) | **3,462 (6,341)** | **1,267 (2,131)** |
| `converge_s` | 0.2 (0.2) | 0.7 (0.8) | **over 15 in two runs, 7 in one** | 1.4 (1.5) |
| `cpu_us_per_op` | 368 (394) | 200 (242) | **226 (242)** | **151 (176)** |
| `net_bytes_per_op` | 1,749 (1,970) | 193 (197) | **1,199 (1,420)** | 256 (263) |
| `disk_write_bytes_per_op` | 1,415 (1,434) | 2,055 (2,055) | 877 (896) | 901 (1,009) |
| `rss_mb` | 102 (103) | 77 (77) | **165 (167)** | **129 (130)** |
| `rate_reached` | 500 (500) | 500 (500) | **1,576 (1,347)** | **1,846 (1,596)** |
| runs that were `ok` | 3 | 3 | **1** | 3 |

- On 100 replicas **the baseline holds 500 writes a second** (p99 440 ms) and not 1,000 (8,518 ms). This version holds 1,500
  (580 ms, at e173ce5). Those are single runs. The baseline's limit on 20 replicas was not looked for.
- With CPU to spare, flooding is *quicker*, since it tries every path. It pays with nine times the bytes and nearly twice the CPU.
- At 2,000 a second both versions saturated the machine (6 to 14% idle). That is far worse than the table above, which has
  95 honest replicas and not 100, and ran later on another machine of the same kind. We did not separate those causes.

### Where it breaks

A point is one run, or the median where there are three. The lines at 100 writes/s have liars, and the others have none.
"This version" is 2a87797 or e173ce5, as the data says. Each bend comes where the machine runs out of CPU, so none shows a limit of the
protocol. `go run draw.go` in [figures/](figures/) draws them again.

| | |
| --- | --- |
| ![p99 against the rate](figures/p99-by-rate.svg) | ![CPU an operation against the rate](figures/cpu-by-rate.svg) |
| ![p99 against the number of replicas](figures/p99-by-nodes.svg) | ![CPU an operation against the number of replicas](figures/cpu-by-nodes.svg) |

### Partitions

`bench field --history 5000 --warmup 3 --seed 2 --seconds 30 --partition 30` splits the network in half under load, with 5% liars, and heals it as the writes stop.
One run each on a 32-core Xeon, all `ok`. The bar is 30 s.

| `--nodes` | `--rate` | commit | idle | `healed_s` |
| --- | --- | --- | --- | --- |
| 1,000 | 100 | d6dcb6e | 15% | 20.5 |
| 1,000 | 50 | ad415be | 41% | 11.8 |
| 100 | 2,000 | d6dcb6e | 49% | 14.4 |

On 64 machines, 1,000 replicas healed in about 8 s at 2,000 writes a second (4f0cf65), and in about 10 at 1,500 (0e95924). Those partitions were shorter,
and are described [below](#on-separate-machines). How replicas catch up has changed since.

### Under attack

`bench hostile`, at e173ce5, three runs side by side on the quiet machine, all `ok`: `p99_ms` was 351 (368), or 1.21 (1.24) times
the calm figure, where the bar is 2. Memory grew by 34 (35) MB and the disk by 0.1 (1.1), where both bars are 64. Three runs of
2a87797 on a machine with 2% idle were `ok` too, but gave **3,714 (4,816)** ms and 59 (61) MB.

`bench equivocate --calm 10`, seeds 1 to 3: the median, and the worst in brackets. The rows at f1d4d7a had a quiet machine, and those at
c1085e8 shared one with other work. `ok` and `converge_s` are the only bars of all rows but the first.

| flags | commit | idle | `branches_stored` | `flood_bytes_relayed` | `p99_ms`, calm → attacked | `converge_s` | `ok` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bar | | | 500 | 1 MB | 1.5 times | 30 | true |
| none | f1d4d7a | 71% | 46 (54) | 0.17 (0.18) MB | 512 → 509 (512) | 0.9 (0.9) | true |
| `--links 100` | c1085e8 | 17% | 112 (124) | 0.33 (0.49) MB | 541 → 557 (857) | 0.8 (0.9) | true |
| `--colluders 10 --style direct` | c1085e8 | 28% | 997 (1,058) | 1.2 (1.2) MB | 520 → 948 (1,118) | 1.0 (1.1) | true |
| `--colluders 10 --style hidden` | f1d4d7a | 23% | 50,000 | 36 (38) MB | 509 → 8,690 (8,999) | 5.1 (5.9) | true |

Hidden colluders get everything in, so the last row measures how fast the machine takes five million operations. One run on the shared machine
(c1085e8, 11% idle) took 17.5 s. Two earlier ones there (7da0726 and 80e7690, 2% and 7% idle) had **not** converged when the lab stopped waiting, after 40 s.

## On separate machines

1,000 replica processes, 50 of them liars, at 2,000 writes a second, on 64 virtual machines of 8 cores. The network
between them had a 100 ms round trip, 2% loss each way and a 1,500-byte MTU, and no cap on bandwidth. No link stayed within a
machine. The machines' processors differ, and their cores also carry that network. Commit 4f0cf65, and on each machine:

    tidewatch-lab bench field --hosts ... --index I --seed T --start T --nodes 1000 --rate 2000 --seconds 120

| | bar | first | second | third |
| --- | --- | --- | --- | --- |
| `p99_ms` | 1,000 | 870 | 853 | 897 |
| `p50_ms`; `p999_ms` | | 546; 1,001 | 538; 977 | 555; 1,042 |
| `worst_replica_p99_ms` | 2,000 | 1,169 | 1,006 | 1,789 |
| `commit_p99_ms` | 50 | 43 | 37 | 47 |
| `converge_s` | 5 | 1.1 | 1.1 | 1.1 |
| `cpu_us_per_op` | 2 × 37.5 | **123** | **122** | **123** |
| `net_bytes_per_op` | 400 | **408** | **403** | **410** |
| `disk_write_bytes_per_op` | 1,500 | 1,258 | 1,265 | 1,261 |
| `rss_mb` | 100 | **140** | **139** | **147** |
| `parents_per_op` | | 389 | 384 | 392 |
| idle, on the average machine; on the busiest | | 37%; 18% | 38%; 25% | 37%; 21% |
| `rate_reached`; `ok` | 1,980; true | 1,999; true | 1,999; true | 1,999; true |

The delay meets its bar, and CPU, bytes and memory miss theirs. Each operation names about 390 heads, at 0.1 µs and half a
byte each ([journal/the-frontier.md](the-frontier.md)). The p99 rose by about 100 ms over each two minutes, and
no longer run was made.

![Latency over time in the first run](figures/thousand-over-time.svg)
![Its distribution](figures/thousand-distribution.svg)

Two more runs, with faults, both `ok`:

- **A tenth of the machines lose power at peak** (6 of 64, 94 replicas, half way through 60 s; started again 5 s later). Among
  the replicas that stayed up the p99 was 933 ms, and about 1,050 in the last seconds. All had one hash 4.1 s after the last
  write. The largest replica used 241 MB, and `rate_reached` was 1,772, as the returning replicas' writes had to wait.
- **A partition** split the machines in half for 21 s, the first 11 of them under load. All had one hash about 8 s after it healed.

**Every earlier run at this size failed**, and [journal/dissemination.md](dissemination.md) says why.

| commit | runs | outcome |
| --- | --- | --- |
| edaca84 | 25 s, 10 s, and 10 s without liars | CPU ran out and most replicas never caught up |
| a1da54a | 15 s | p50 720 ms, but 2.5% of pairs never arrived |
| 2bbea37 | 12 s; 120 s | the first started late, and the second was stopped before it left a record. Replicas were up to 33,000 operations behind |
| d986667, less 00a4063 | 120 s, twice | p50 787 ms and p99 78 s, with no convergence. The second's record was lost |

### Later runs, on slower machines

The same command and the same number of machines, but those lent were slower, as `verify_us` shows. One run each.
**The bar has not been met again at 2,000 a second since 4f0cf65.**

| | 69d4ec4 | 0e95924 | 0e95924 |
| --- | --- | --- | --- |
| `--rate`; `--seconds` | 2,000; 60 | 2,000; 60 | 1,500; 25 |
| `verify_us`, against 37.5 above | 41 | 51 | 49 |
| `p50_ms`; `p99_ms` | 580; **10,828** | **40,945; infinite** | 549; 948 |
| `commit_p99_ms` | **191** | **infinite** | **121** |
| `cpu_us_per_op` | **136** | **265** | **154** |
| `net_bytes_per_op` | 398 | **410** | 338 |
| `rss_mb` | **144** | **135** | **114** |
| idle, on the average machine; on the busiest | 32%; 9% | 7%; 3% | 35%; 13% |
| `ok` | true | **false** | true |

- In the first, one machine (`verify_us` 56) ran out of CPU, and its 15 replicas fell up to 25 s behind. That commit also had the
  fault that the runs on one machine found.
- In the second every machine ran out, and the replicas had not caught up 20 s after the last write. **A replica that is behind costs
  about twice as much an operation**, so an overload feeds itself. The lab reported writes as lost because the one log
  that it reads on each machine lacked them; whether each was on its own replica's disk was not checked.
- CPU is 3.2 to 3.3 signature checks an operation, before and after, which suggests the machines and not the code. That is
  not proven: three tries to run 5d72f69 on the same machines were spoilt, by a late start and by `--port` lying in the ephemeral range.
- **A partition** at 0e95924 split the machines in half for 20 s, 15 of them at 1,500 writes a second. All 950 honest replicas
  had one hash about 10 s after it healed, and every answer was right. Two other tries were spoilt, one by those ports.

The other spoilt try began while the run before it still had replicas up. So every replica found 130,000 operations that it lacked, many under
its own key. Repeated on purpose with 120 replicas on eight saturated machines, most caught up at several thousand
operations a second, but some at only about 1,700, and those on one machine had not finished after 77 s. The cause was not found.
With 60 replicas on one machine, at 90817b6, the same kind of meeting did not stick. It went at the pace of the processors, and each replica got about every operation twice.

### What to expect at 40,000

`tidewatch-lab sim latency --writers 32 --rate 10 --length 5s`, at 1ee07d3, with 5% liars and one seed, gives a p99 of 696 ms on
1,000 replicas and 984 ms on 10,000. The run on 40,000 was stopped after half an hour. Extending that line gives about
1.2 s, and the real runs above are 170 ms slower at peak than the simulator is at this rate. So **expect about 1.4 s, and
not 1**. That is an extrapolation. It leaves out that 40,000 writers make more heads, and that every replica keeps a route
to each device that is online.

## The guards

Three runs at 63e9732, two at a time on one machine, were all `ok`. `hostile` gave a p99 of 338 to 366 ms against 254 to 278 calm, and `equivocate` stored 38 to 62 branches.
`rejoin` took 8.6 to 9.8 s, with 3.2, 4.6 and **12.5** round trips, where 3984a1f between them had 2.9, 4.7 and **8.0**. Hidden colluders converged in 3.3 to 5.1 s.

One run of each at d66825e, all `ok` and within their bars:

| | |
| --- | --- |
| `hostile` | memory grew 37 MB and disk 0.1 MB; p99 402 ms against 280 calm |
| `equivocate` | 50 branches stored, at most 0.31 MB relayed; p99 520 ms against 522 calm; converged in 0.9 s |
| `rejoin` | 8.6 s, 2.9 round trips, 155 bytes an operation, 213 MB |
| `storm` | apply 683 ms and undo 726, and 1,511 and 1,539 until the other replica shows it; read p99 6.7 ms; longest write 121 ms |

Each is `go run ./lab/cmd/tidewatch-lab bench NAME --json`, on a 32-core AMD EPYC virtual machine. All runs were `ok`.
Figures are the median, with the worst in brackets, and **bold** misses its bar.

| `storm` | `apply_ms` | `undo_ms` | `read_p99_ms` | `write_max_ms` |
| --- | --- | --- | --- | --- |
| bar | 1,000 | 1,000 | 50 | 500 |
| 1M, 89198e7, three runs | 598 (662) | 563 (620) | 6.0 (6.3) | 111 (129) |
| 1M, b0cf676, three runs | 669 (744) | 605 (651) | 23 (40) | 124 (125) |
| `--history 12000000`, b0cf676, three runs | 830 (**1,043**) | 854 (862) | 37 (44) | 142 (159) |
| 1M, 0acfa3f, before flips were rehearsed | 680 (828) | 679 (679) | 6.8 (18.4) | **613 (705)** |

At 12M a revocation takes 1.2 times as long as at 1M, where the bar is 2. The slowest run was the one straight after the history was made.
Reads were slower at b0cf676 because a replica could stay on one thread under this load. Since that was fixed, 12M has run only on a busy
machine (f2b3b39, three runs): 824 (**1,101**), 950 (**1,151**), 14 (17) and 131 (156). The second replica shows a revocation after
1,264 (1,421) ms at 1M, as it begins when the first has finished. [journal/rehearsed-flips.md](rehearsed-flips.md) says how writes go on meanwhile.

| `history` | `join_ops_per_s` | `rss_mb` | `disk_bytes_per_op` | `restart_s` |
| --- | --- | --- | --- | --- |
| bar, at 12M | 50,000 | 256 | 300 | 3 |
| 12M, c1085e8, three runs | 79,904 (79,121) | 221 (222), and 24 mapped | 295 (295) | 1.3 (1.6) |
| 12M, 09a9c90, one run | **47,428** | **273**, and 23 mapped | 293 | 1.3 |

The join of 12M takes 150 s and 69 µs of CPU an operation, and writes 2,682 bytes an operation. The disk figure has the least
slack. Speed depends on the machine: on a Xeon shared with other work, builds from shortly before gave **49,879** and **44,434**, where
5d72f69 gave **33,352**. A restart waits for the disk: on a machine whose disk and cores other work had saturated, restarts at 1M
took 8 s, and once 70 s.

| `rejoin` | `seconds` | `round_trips` | bytes | `rss_mb` |
| --- | --- | --- | --- | --- |
| bar | 12 | 5 | 220 an operation; 20,000 in all with `--missing 10` | 256 |
| c1085e8, six runs | 8.5 (8.6) | 3.0 (**5.7**) | 155 (156) an operation | 204 (209) |
| 5d72f69, three runs between those | 10.7 (**12.1**) | 4.5 (**5.6**) | 154 (154) an operation | 197 (200) |
| `--missing 10`, c1085e8, three runs | 0.6 (0.9) | 1.2 (2.4) | 13,236 (13,365) | 81 (86) |

A rejoin is now limited by its link. `round_trips` counts the wait for lost packets, and one run of the six exceeded its bar.
journal/join.md, journal/finding-the-difference.md and journal/tables-flips.md say what limits each guard.

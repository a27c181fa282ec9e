# Results of commits that never landed

These runs measured 79b481c0, 9eb76b29, 24fb7ae7, 471123cc and 07d96a84, none of which is on `main`. Those commits asked for every stripe at once on a roomy line,
showed a held write within 250 ms on a replica that kept up, and took hints from fewer links. The README quoted their p99 of 0.63 s on 1,000 replicas until caf34bae was measured at 2.9 s.
The JSON files beside this page have each run. The baseline is 4376b9f1, and the table is as it was published, with the rows of d1b82ab3.

| run | figure | bar | result | baseline |
| --- | --- | --- | --- | --- |
| 1,000 replicas on 80 machines, at peak for ten minutes | | | 79b481c0, one run | 4376b9f1, one run |
| | `p50_ms` |  | 402 | 552 |
| | `p99_ms` |  | 629 | 1,235 |
| | `worst_minute_p99_ms` | ≤ 600 | **705** | 6,734 |
| | `commit_p99_ms` |  | 53 | 119 |
| | `net_bytes_per_op` | ≤ 1,000 | 972 | 513 |
| 1,000 replicas on 48 machines, at peak for three minutes | | | 79b481c0, one run | not run |
| | `p50_ms` |  | 1,037 |  |
| | `worst_minute_p99_ms` | ≤ 1,000 | **34,029** |  |
| 1,000 replicas, with a tenth starved, a partition and a power cut | | | 79b481c0, one run | not run |
| | `healthy_p99_ms` | ≤ 1,000 | 915 |  |
| | `partition_recover_s` | ≤ 30 | **40** |  |
| | `converge_s` | ≤ 10 | 2.57 |  |
| The whole network in 600 groups, on 256 machines, for two minutes | | | 79b481c0, one run | not run |
| | `nodes` | ≥ 40,000 | 40,000 |  |
| | `rate` | ≥ 2,000 | **1,000** |  |
| | `p50_ms` |  | 415 |  |
| | `p99_ms` | ≤ 1,000 | 768 |  |
| | `converge_s` | ≤ 30 | 1.38 |  |
| A part of it at peak, on 35 machines that are as crowded, for 40 s | | | d1b82ab3, one run | not run |
| | `nodes` |  | 5,545 |  |
| | `p50_ms` |  | 425 |  |
| | `p99_ms` | ≤ 1,000 | **3,148** |  |
| | `converge_s` | ≤ 30 | 1.08 |  |
| 100 replicas on one machine, at peak: `field --seconds 30` | | | 79b481c0, 3 runs | 4376b9f1, 3 runs |
| | `p50_ms` |  | 333 (592) | 783 (1,472) |
| | `p99_ms` | ≤ 550 | **684** (**1,101**) | 1,436 (7,114) |
| | `commit_p99_ms` | ≤ 50 | **250** (**375**) | 452 (1,032) |
| | `cpu_us_per_op` |  | 116 (124) | 137 (151) |
| | `net_bytes_per_op` | ≤ 1,000 | 806 (826) | 339 (342) |
| 160 replicas: `field --nodes 160 --seconds 20` | | | 79b481c0, one run | not run |
| | `p50_ms` |  | 2,737 |  |
| | `p99_ms` | ≤ 1,000 | **6,633** |  |
| Two thirds are phones: `field --rate 500 --phones 66 --seconds 45` | | | 9eb76b29, 3 runs, on 20 cores | 4376b9f1, 3 runs, on 20 cores |
| | `p99_ms` | ≤ 800 | **888** (**972**) | 1,187 (1,871) |
| | `phone_net_bytes_per_op` | ≤ 1 × baseline = 259 | 246 (247) | 259 (267) |
| 400 replicas that follow only their own groups: `field --schema groups --nodes 400 --phones 66 --discovery --seconds 30` | | | 79b481c0, 3 runs | 4376b9f1, 3 runs, **not `ok`** |
| | `p99_ms` | ≤ 700 | **906** (**915**) | 2,892 (never) |
| | `phone_rss_mb` |  | 69.5 (74.3) | 60.7 (62.3) |
| 15 of 100 replicas are starved for 80 s: `overload` | | | 24fb7ae7, 2 runs, one † | 4376b9f1, one run, †, **not `ok`** |
| | `recover_s` | ≤ 15 | **24** (**24**) | never |
| | `calm_p99_ms` |  | 4,063 (4,063) | 48,049 |
| | `healthy_p99_ms` |  | 4,491 (4,491) | 82,867 |
| 40,000 writers, and a stall of 5 s: `overload --writers 40000 --stall 5` | | | 471123cc, 3 runs, one † | 4376b9f1, one run, † |
| | `recover_s` | ≤ 15 | **never** (**never**) | never |
| | `calm_p99_ms` |  | 897 (12,707) | 39,536 |
| | `commit_p99_ms` |  | 402 (824) | 480 |
| 40,000 writers, at four times peak for 20 s: `overload --writers 40000 --surge 4` | | | 07d96a84, one run, **not `ok`** | not run |
| | `recover_s` | ≤ 60 | **never** |  |
| One replica follows the real network: `crowd --history 12000000 --authors 40000 --seconds 45` | | | 9eb76b29, 3 runs, on 6 cores | 4376b9f1, 3 runs, on 6 cores |
| | `cpu_us_per_op` | ≤ 0.5 × baseline = 98 | **131** (**152**) | 196 (196) |
| | `rss_mb` | ≤ 128 | **137** (**141**) | 141 (141) |
| | `disk_write_bytes_per_op` |  | 2,585 (2,594) | 1,713 (1,755) |
| | `show_p99_ms` |  | 406 (419) | 178 (242) |
| The same, as a library in an app: `crowd --history 12000000 --authors 40000 --seconds 45 --embedded` | | | 9eb76b29, 3 runs, on 6 cores | 4376b9f1, 3 runs, on 6 cores |
| | `cpu_us_per_op` |  | 134 (157) | 194 (201) |
| | `rss_mb` | ≤ 128 | **173** (**199**) | 150 (152) |
| An hour at peak: `crowd --history 1000000 --authors 40000 --seconds 3600` | | | d1b82ab3, one run, on a busy machine | not run |
| | `rss_mb` |  | 157 |  |
| A member of a quiet group: `field --nodes 12 --rate 8 --seconds 45` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `cpu_us_per_op` | ≤ 0.4 × baseline = 737 | **886** (**1,020**) | 1,843 (1,909) |
| | `rss_mb` | ≤ 45 | **55.7** (**56.5**) | 51.9 (52.9) |
| | `p99_ms` |  | 492 (504) | 447 (482) |
| An empty replica joins: `history --history 1000000` | | | 471123cc, 3 runs, on 16 cores | 4376b9f1, 3 runs, on 16 cores, one † |
| | `join_ops_per_s` | ≥ 3 × baseline = 75,231 | **57,876** (**53,081**) | 25,077 (20,287) |
| | `rss_mb` |  | 201 (202) | 216 (218) |
| | `disk_bytes_per_op` |  | 431 (433) | 387 (388) |
| | `restart_s` |  | 0.82 (1.18) | 0.94 (1.28) |
| Two replicas meet, each lacking 200,000 operations: `rejoin` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `seconds` | ≤ 7 | **8.99** (**9.06**) | 10.7 (10.8) |
| | `round_trips` | ≤ 5 | 3.33 (**6.67**) | 4.95 (5.7) |
| | `net_bytes_per_op` |  | 172 (172) | 161 (161) |
| | `rss_mb` |  | 222 (223) | 239 (246) |
| Each lacking ten: `rejoin --missing 10` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `net_bytes` |  | 9,119 (9,320) | 8,894 (9,112) |
| A phone brings 5,000 operations to 20 peers: `backlog` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `seconds` |  | 14.4 (15.5) | 13.1 (13.6) |
| A late revocation cancels 50,000 operations: `storm` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `apply_ms` | ≤ 0.5 × baseline = 523 | 470 (**614**) | 1,046 (1,073) |
| | `undo_ms` |  | 508 (515) | 888 (919) |
| | `read_p99_ms` |  | 20.2 (33.5) | 24.7 (26.1) |
| | `write_max_ms` |  | 144 (179) | 199 (212) |
| What the users of one replica wait for: `calls --rows 100000 --parts rows,past,live` | | | 471123cc, 3 runs, on 16 cores | not run |
| | `import_cli_100000_ms` | ≤ 5 × `import_sqlite3_100000_ms` = 1,322 | **2,568** (**3,313**) |  |
| | `insert_cli_100000_ms` | ≤ 3 × `insert_sqlite3_100000_ms` = 2,680 | 2,565 (**3,185**) |  |
| | `insert_http_100000_ms` | ≤ 3 × `insert_sqlite3_100000_ms` = 2,680 | 1,975 (**2,718**) |  |
| | `insert_hrana_100000_ms` | ≤ 3 × `insert_sqlite3_100000_ms` = 2,680 | **3,054** (**4,283**) |  |
| | `insert_typescript_100000_ms` | ≤ 3 × `insert_sqlite3_100000_ms` = 2,680 | **3,770** (**4,168**) |  |
| | `insert_sql_100000_ms` | ≤ 3 × `insert_sqlite3_100000_ms` = 2,680 | 2,127 (**3,135**) |  |
| | `read_hrana_100000_ms` | ≤ 4 × `read_sqlite3_100000_ms` = 590 | 252 (319) |  |
| | `past_row_ms` | ≤ 1,000 | 445 (451) |  |
| | `past_next_row_ms` | ≤ 50 | 9.59 (12.3) |  |
| | `read_beside_live_p99_ms` | ≤ 50 | 8.04 (8.88) |  |
| One key signs 50,000 branches: `equivocate` | | | 471123cc, 3 runs | 4376b9f1, 3 runs, one † |
| | `branches_stored` | ≤ 500 | 6 (8) | 5 (6) |
| | `flood_bytes_relayed` | ≤ 1,000,000 | 359,252 (737,591) | 222,671 (398,100) |
| | `p99_ms` | ≤ 1.5 × `calm_p99_ms` = 496 | 336 (339) | 580 (2,079) |
| | `converge_s` | ≤ 30 | 0.51 (0.53) | 0.76 (0.84) |
| 30 peers try to exhaust one replica: `hostile` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `rss_growth_mb` | ≤ 64 | 44.5 (46.7) | 50.9 (52.8) |
| | `disk_growth_mb` | ≤ 64 | 7.97 (8.44) | 0.05 (0.79) |
| | `p99_ms` | ≤ 2 × `calm_p99_ms` = 626 | 359 (370) | 574 (641) |
| A stolen volunteer: `thief --role volunteer` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `p99_ms` | ≤ 2 × `calm_p99_ms` = 762 | 436 (477) | 535 (555) |
| | `revoke_s` | ≤ 2 | 1.88 (2) | 1.69 (1.74) |
| | `restart_s` | ≤ 3 | 2.19 (2.54) | 2.05 (2.23) |
| | `rss_growth_mb` | ≤ 32 | 23.3 (24.9) | 34.1 (35.8) |
| | `disk_growth_mb` | ≤ 1 × `disk_bound_mb` = 32 | 31.8 (**37.2**) | 24 (24.5) |
| A stolen coordinator: `thief --role coordinator` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `p99_ms` | ≤ 2 × `calm_p99_ms` = 758 | 383 (417) | 389 (409) |
| | `revoke_s` | ≤ 2 | 1.36 (1.69) | 1.63 (1.92) |
| | `restart_s` | ≤ 3 | 1.45 (1.88) | 1.46 (1.54) |
| | `rss_growth_mb` | ≤ 32 | 15.5 (15.9) | 28.5 (28.9) |
| | `disk_growth_mb` | ≤ 1 × `disk_bound_mb` = 2,064 | 23.2 (23.4) | 15.9 (18.2) |
| The same, in small transactions: `thief --role coordinator --style small` | | | d1b82ab3, 3 runs, on 8 cores | 4376b9f1, 3 runs, on 8 cores |
| | `p99_ms` | ≤ 2 × `calm_p99_ms` = 593 | 264 (288) | 381 (745) |
| | `revoke_s` | ≤ 2 | **8.2** (**8.97**) | 10 (10.4) |
| | `restart_s` | ≤ 3 | 1.37 (1.58) | 1.82 (1.95) |
| | `rss_growth_mb` | ≤ 32 | 21.7 (28.1) | 36 (41.8) |
| | `disk_growth_mb` | ≤ 1 × `disk_bound_mb` = 2,064 | 88 (90.8) | 72.6 (81.4) |

Reading the table:

- **These are worse than the baseline:** the bytes that a replica with a roomy line receives; the bytes that it writes to disk and keeps there; `crowd`'s delay in showing; the memory of an embedded replica, a quiet member and a phone;
  the delay of a quiet member and of `backlog`; a folder's growth under attack; the time to revoke a volunteer; and the bytes relayed in a flood of branches.
- A hundred replicas at peak leave their machine a sixth idle, and 160 fill it, so those rows measure the machine as well. A thousand fill 48 machines too.
- In the runs with groups on many machines, the hubs had machines of their own.
- In the run of `overload` that its host left alone, `calm_p99_ms` was 392, `healthy_p99_ms` 952 and `recover_s` 20.
- **The surge was not `ok`,** since the replicas had not converged when the lab stopped waiting. Over three minutes after the surge they were 75,000 to 226,000 operations behind, and gaining about 1,200 a second.
- Memory was level over the hour: 106 to 158 MB in the first ten minutes, and 124 to 133 in the last ten.
- The two runs of the baseline that were not `ok` ran out of time to converge.

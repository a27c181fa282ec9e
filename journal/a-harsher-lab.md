# Benchmarks that can show a collapse

## The problem

At b2573d9 every benchmark was near its bar, and yet 1,000 replicas at peak collapsed after 45 s. The lab had been kinder than the field: runs of 15 to 30 s, evenly spaced
writes, at most 2,048 keys online, every writer a coordinator of all groups, and nobody ever short of processor time. And the record of the collapse could not say where it had begun.

## What was built, at 4d8c033

- **Members as writers.** Replicas hold the keys of the history's own members, who have written before and have real allowances. Enrolling fresh keys for each run would have been simpler,
  but a write's `prev` would then never be old, and finding old operations is one of the costs that we had missed.
- **Starving.** A cgroup would do it exactly, but needs privileges and differs between its two versions. The lab instead reads the process's CPU clock every millisecond, and stops it with a signal
  when it is over its share. Asked for a quarter, it gave 0.25 in every run.
- **Lag.** My first measure was the age of the oldest write that a replica had not shown. It called every healthy replica behind, since the starved ones could not save their own writes.
  It now goes by a count, and by the healthy replicas' writes alone.
- **A sample for each machine.** Ten minutes on 1,000 replicas are 1.2 billion pairs, and a record must stay under a megabyte. With one sample for all machines, a minute's p99 would rest on its
  slowest 8 writes. Each machine now follows a different 1/152 of the writes, for the same size. Answers are saved by column, with 8 bytes of each id: 515 KB a machine in all.
- **Copying a page at a time.** Linux caches a large write in large folios, and counts a whole folio as written when one page of it is. That had made a replica's writes to a copied history look nine times dearer.

## The second baseline

The first protocol and store under the new lab, on a quiet 32-core machine where a signature check took 58 µs. The files are in `docs/results/baseline` at 4376b9f1.

| run | |
| --- | --- |
| `overload`, two runs | The healthy replicas' p99 rose from 0.6 s to 6.2 and 7.6 s, and their processor time 1.7 and 1.6 times. The starved had not recovered 40 s after their release. It missed all four bars, so it needed no harshening |
| `field`, one run | p99 692 ms in the first minute and 1,085 in the second. The runs of 30 s had ended before the drift began |
| `crowd` at 12 million and 40,000 authors | 199 µs an operation, 202 MB, 7,599 disk bytes. With 600 parents 221 µs. Embedded, 171 µs and 293 MB. The three ran side by side |

We expected about 4.6 signature checks for `crowd`, and got 3.4. The microseconds are above the 174 that were measured before; it is this machine's signature check that is slow, 58 µs against 38.
So a ratio to `verify_us` does not carry from one kind of processor to another as well as we had hoped.

The third part of this baseline, the simulator's route flood, is in [simulator.md](simulator.md).

## What it found on the new engine

The first runs were at 13c7242. Each line gives the first figure and the last.

| row | first | last |
| --- | --- | --- |
| `field` | p99 14 s at 155 µs an operation, with the machine full | 915 ms at 124 µs (5630f64) |
| `--phones 66` | 6,973 ms | 996 ms (6596b7b) |
| `--congestion cubic` | 23.6 s at 6596b7b: a tenth of the replicas fell behind for good, and it took minutes to show in full | 906 ms over 60 s (5630f64) |
| `--writers 40000 --stall 5` | never converged | converges, but misses both bars (5630f64) |
| `--schema groups` | never converged | converged once in a run of 20 s (21ddd76), but not in one of 120 s (e1149f2) |
| `thief`, observer and volunteer | 20 and 29 s | 552 and 484 ms (da8618e) |
| `thief`, coordinator | 25 s | 41 s, on a smaller machine (da8618e) |
| `equivocate --colluders 2` | 22,254 branches at 50cd422 | 26 (e1149f2) |

**The run of 100 replicas has too little slack.** They need 24 of the 32 cores, and the lab takes 3. Its p99 was 0.9 s while the host stole nothing, and 5.7 to 7.5 s while it stole 9 to 15%, at much the same cost an operation.
I profiled the lab in the hope of giving a core back. The link is 39% of it, nearly all in system calls, and the five liars are 27%. I found nothing cheap to remove.

**A wrong guess.** A join used only 2.2 of its 8 cores, and I blamed the limit of two threads. With `GOMAXPROCS=8` it was no faster, so some stage is serial.

# Phones that are short of time

## The problem

In [the run of 40,000](where-the-time-goes.md#40000-phones) the tail was made by the largest group's phones on the machines whose hosts took most. Once such a phone was behind, each operation cost it more, so it stayed behind.
Five changes followed. **Only the third helps a handset.** The others act under `serve` on a crowded Linux machine, and the first only with `CAP_SYS_NICE`.

| change | what fed itself |
| --- | --- |
| 1. A timer slack of 25 ms, not 2 (de8afb77) | Go's monitor thread polls while the process waits for a core |
| 2. A fresh figure for the machine's load (de8afb77) | A small phone learnt ten seconds late that its machine was full |
| 3. The phone keeps its pusher (6645596d) | A phone that was a second behind blamed its hubs, and pulled nearly everything |
| 4. Small groups yield (4251fdaa) | The system shares a full core evenly, so the largest group took the whole shortfall. The others' gap stopped at 400 ms |
| 5. A heap of up to 24 MB (3dd7e52a) | A live heap of 5 to 13 MB was collected every few seconds, for 3 to 7% of a phone's time |

## The stand-in

[crowded-box.patch](experiments/crowded-box.patch) is not for the product. It pins a *box* of real phones, with the true mix of groups, to one core, which they take for their machine. Boxes with different programs run side by side on three hubs, behind which 40,000 keys write.
A phone gets its group's true rate, and writes five times as often as it should. 42 phones are like the median machine, and about 100 fill the core. There are no liars. Build the lab and each program with the patch, and with `CGO_ENABLED=0`.

    tidewatch-lab bench field --binary $PWD/new --data /dev/shm/tw --warmup 16 --seconds 26 --settle 60 --seed 1 --json \
        --box old:$PWD/old:100:30:TIDEWATCH_SLOW_SYNC=2ms --box new:$PWD/new:100:31:TIDEWATCH_SLOW_SYNC=2ms

In `boxes`, each `_ms` is p50, p90, p99 and a count. *To* is from the 40,000 keys to the box. *From* is from its largest group to the hubs, and has only about 200 samples. Pulls are that group's, each second.
**Compare only within a run.** A box is at the edge, so a tenth of the processor makes a tenfold difference. One core was often a third slower than the next, so `--turn-boxes FOLDER` moves the boxes from core to core. The lab's hubs need a session of their own, or any other work starves them. Four runs were spoilt so, and one was stopped.

## Each change by itself

These are p99s *to* the box in ms, on six cores of a shared machine. Every run was `ok`.

| 92 phones, fixed cores, seeds 1 to 3 | p99 | pulls |
| --- | --- | --- |
| fa292cb2 | 12,707; 25,847; 26,238 | 320; 261; 196 |
| 1 alone | 4,358; 3,789; 7,043 | 91; 116; 166 |
| 2 alone | 1,107; 7,114; **26,634** | 10; 162; 193 |
| 3 alone | 4,424; **33,023; 31,100** | 0; 58; 62 |

So 2 and 3 do not save a box by themselves, and only 1 gained in every run. The three together had 2,591 against 30,945, with 100 phones, in one run.

| 104 phones, turning, with 1 to 3 | without | with |
| --- | --- | --- |
| 4 | 1,909; 2,079; 25,209 | 1,286; 1,386; 14,912 |
| 4, in a first form whose gap reached 1.2 s | 12,707; 15,994 | 1,798; 2,321 |
| 5, on top of 4 | 1,286; 1,386; 14,912 | 1,129; 1,112; 9,320 |
| 5 without 4 | 25,209 | 19,148 |

**The cost of 4** is the small groups' own p99 on a full machine, which rose from about 850 ms to 1,450. They have 5% of the pairs. The cost of 5 is up to 17 MB a phone.

**With the core taken away half of the time,** by busy threads in slices of 20 to 400 ms, 50 phones had 4,914 at fa292cb2 and 3,148 with 1 to 3, in one run. In two more, 1 to 3 had 3,377 and 2,995, adding 4 gave 2,849 and 2,751, and adding 5 gave 2,476 and 2,778. Nothing collapses there, but it is far from a second.

## Whom a slow phone trusts

The first design kept any hub that had listed all it had, and made the standbys wait for as long as the pusher's list lagged. A liar can make that lag itself. The rule that was built keeps a hub only while **another hub has listed its head too,** and the grace grows only by the time for which the step left the links unread.
On the stand-in the two were alike (2,591 and 2,656). The simulator tells them apart (`slow_phone_test.go`):

| | fa292cb2 | the first design | built |
| --- | --- | --- | --- |
| pulls of a phone that is slow for 8 s | 2,513 | 0 | 0 |
| an honest write's worst delay, behind the pusher's own flood | 3.9 s | 4.4 s | 2.3 s |
| the most that a withholding pusher adds to the worst delay | 0.36 s | 0.86 s | 0.58 s |

Each hub that has been the pusher may hold 4 MB. Two hubs that lie together can vouch for each other's flood, and so keep 2 MB queued ahead of an honest write. That was not tested.

## Timers

The steps' alarm is the kernel's, and has no slack. These timers are finer than 25 ms: the pause between a checkpoint's slices (1 ms, and all are cut short after 2 s), a gathering save's pause (10), a slow write's hold on the step's lock (10), the grace for an interrupt (20), and a live query's rest.
None is wrong for being late. But the monitor also hands on the only thread during an fsync, so the long slack is taken only above 60% load, and only while one thread is enough.
**A wrong guess** was that a change of slack stops the process only briefly: see [slack-change-freezes-phone](bugs/fixed/slack-change-freezes-phone.md). The figures above are from before that fix.

## What did not land

- **Giving an own write precedence** was worse than 1 to 3 alone, in three runs of three at b0b9117f.
- **Yielding from 80% load,** not 90: 3,228 and 2,617 against 2,835 and 2,379, with the core taken away.
- **A slack of 100 ms, or a longest gap of 300:** no clear difference in two runs.
- **`SCHED_BATCH` with a slice of 20 ms** is a lead. It took about 6% off an operation, and had 2,321 and 1,635 in those same two runs, and 10,300 against 18,957 with 125 phones. But own writes were later in six runs of ten (two with a slice of 10 ms), and the slice needs Linux 6.12.

## What still feeds itself

- A phone that is over 2 s behind tells its floor of each hub's debt (`arrears.review` and `hearBacklogs`). That took 9 to 15% of such a phone's time, by `perf`. With it switched off, 125 phones had 8,349 against 18,957, in one run. It guards what `synced` means, so it was left alone.
- A phone that is 2 MB behind gets no more pushes, and pulls again.
- The largest group needs about 62 µs an operation. Its phones alone take 40% of a full box, and no pacing changes that.

## The bar

The bar is, for the medians of five seeds with 100 phones: a p99 of 1,000 ms and a p50 of 500 *to* the box, a p99 of 600 *from* it, and 5 pulls. The goal is the same with 125.
At 6f09985e, on shared cores, **it was missed.** Seeds 3 to 5 ran beside a full CI.

| | p99 to | p50 to | p99 from | pulls |
| --- | --- | --- | --- | --- |
| fa292cb2 | 1,158; 10,561; 36,679; 36,133; 29,732 | 487 to 23,623 | 563 to 11,498 | 1 to 239 |
| 6f09985e | 716; 1,332; 1,146; 1,407; 1,146 | 391; 589; 560; 648; 583 | 279; 1,016; 353; 1,027; 695 | under 1 |
| the same, 125 phones | 952; 1,338; 1,273; 30,945; 24,587 | 514 to 18,397 | 373 to 10,882 | 0 to 24 |

At 50495f18 it ran on ten cores of a quiet machine, beside [the surge](what-the-speed-cost.md) on the others, as root. All six runs were `ok`. The medians are of seeds 1 to 5.

| seeds 1 to 6 | p99 to | p50 to | p99 from | pulls |
| --- | --- | --- | --- | --- |
| fa292cb2 | 30,945; 23,860; 2,121; 9,090; 24,100; 8,999 | 507 to 18,489 | 892 to 8,690 | 90 to 271 |
| 50495f18 | 15,599; 1,135; 897; 996; 1,037; 938 | 5,244; 535; 449; 509; 530; 497 | 5,942; 421; 406; 520; 586; 601 | 0 to 3.4 |
| its median | **1,037** | **530** | 520 | 0.1 |
| the same, 125 phones | 31,728; 2,218; 8,102; 3,010; 4,698; 10,508 | 654 to 18,582 | 1,187 to 6,870 | 0.4 to 63 |

So the delays *to* the box **still miss the bar, by 4 and 6%,** and the box of seed 1 fell behind. The other two bars are met. The goal is missed by far.

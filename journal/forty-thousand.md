# Running all 40,000

## The problem

The target network had never run. The [attempt with 20,000](groups-under-load.md) had 100 processes a machine, its hubs starved, and one lost machine left every table unchecked.
At most 256 machines of 8 cores can be had. With 40 of those for the 400 hubs, each of the others holds 183 members.

**The budget of a members' machine.** Its replicas show about 19,000 operations a second between them. The tunnels between machines take 1.6 cores, and the lab with its liars 0.5.
A machine with less than a sixth idle behaves as if full, so about 4 cores are left if the host takes half of one. That is 210 µs an operation, on the slowest machine in a hundred.

## What the lab needed

| change | before | after |
| --- | --- | --- |
| `--hub-hosts` gives the hubs machines of their own | | |
| Each machine has a deputy, which finds that machine's writes in its own log | no table could be checked | with one of 35 real records left out, the others all checked |
| A member's folder is made as a member would have it. It had listed all 40,000 grants, and each replica deleted those as it started | 34 MB | 16 MB |
| A write is sent on its caller's goroutine, and the collector seldom runs; side by side, 10 replicas at peak, one run | 0.53 cores | 0.44 |
| Senders are used again, and a live query's rows stay JSON; by the profiles before | 8% and 6% of the lab | not measured |

The rest of the lab's time is its liars, which run the product's engine (a third to two thirds), and on one machine the kernel's work to deliver packets (a quarter). Neither can go without changing the traffic.
A run that loses a machine is still not `ok`, since nobody knows what that machine's clients were told. `others_ok` gives the verdict on the rest.

## Questions for a few machines

One machine cannot rehearse this. Its 190 replicas make all 2,000 writes a second between them, where one machine among 216 makes nine, and local writes were then a third of a quiet member's time.
Nor does one machine have the tunnels.

1. On 8 machines of 180 members and 3 of hubs: how long does setting up take, what is left idle, and where does the rest go?
2. On the same: which settings of the product, and which of the scheduler, make a member cheaper? Each holds for 20 s of one run.
3. On 30 machines of members and 5 of hubs, which is the least at which a hub has its hundred members and the largest group a thousand: do the hubs keep up, and what do longer paths add?
4. On 256: are all 40,000 right, do they agree within 30 s, and how long is the tail? Only the rehearsal at half of the peak has kept within a second, so the run is made at that rate.
5. On 8 and 3 again: does a crowded member take itself for a phone, now that [a narrow line is found sooner](leaves.md)?
6. On 8 and 3: the rehearsals miss the second at peak, and 256 machines are worth borrowing only for a run whose rehearsal meets it. Is any large cost left, by a profile of whole machines? If not, at what rate does this density meet it?
7. On 30 and 5, with 183 members a machine: does the peak keep within a second if slower machines get fewer members? If not, does half of the peak?

Each question had other machines. A second run for question 6, at 1,000 writes a second, left no record, since its folder had the name of a file. Its hubs' labs did not end in time either. They probably had met the first run's members, on the same ports: give each run its own.

| question | processes | `ok` | median, ms | p99 | one hash, s | members' machines under 15% idle |
| --- | --- | --- | --- | --- | --- | --- |
| 1, at d68a7762 | 1,470 | yes | 445 | 8,349 | 0.9 | 5 of 8 |
| 2, the product's settings | 1,470 | yes | 456 | 5,140 | 1.2 | 3 of 8 |
| 2, the scheduler's, with steps of 45 ms and saves of 150 | 1,470 | yes | 379 | 1,032 | 1.3 | none |
| 3, with the cadence that was kept | 5,455 | yes | 658 | 9,996 | 4.9 | 13 of 30 |
| 3, the hubs' settings, at 1,750 writes a second | 4,800 | no: one machine was ready 53 s late | 530 | 35,953; 3,300 in the last 40 s | 1.1 | 8 of 26 |
| 5, with all that was kept: no member became a leaf | 1,494 | yes | 345 | 4,315 | 1.2 | 4 of 8 |
| 6, at d1b82ab3 | 1,494 | yes | 278 | 783 | 0.6 | 1 of 8 |
| 7, the same build | 5,545 | yes | 425 | 3,149 | 1.1 | 7 of 30 |
| 7, the same machines, with 138 to 216 honest members each, by their idle time in the run before | 5,545 | yes | 440 | 3,310 | 1.1 | 9 of 30 |
| 7, the same machines, evenly, at 1,000 writes a second | 5,545 | yes | 341 | 671 | 1.2 | |

**So at peak the bar of a second is out of reach at this density.** The same work took 2.9 cores on one machine and 4.9 on another, and a signature 42 to 129 µs. Four machines of 35 had fsyncs of 300 to 500 ms.
A full machine gives its whole shortfall to its members of the largest group, and their writes are then late everywhere. Between machines with 18% idle or more, the p99 of the run of 4,800 was 590 to 800 ms in most windows. That is only a diagnosis.

Setting up takes 50 s on most machines, and took 120 s on the slowest of a hundred.

## All 40,000, at half of the peak

Question 4 was put to 79b481c0 on 256 machines, of which 40 held the 400 hubs. It ran once, for two minutes at 1,000 writes a second, with 2,000 liars. **The peak was not run on 40,000,** since every rehearsal of it on 35 machines had missed the second.

**The run was `ok`:** every one of the 38,000 honest replicas had the right tables. The median was 415 ms and the p99 768, which is 977 in the first minute and 655 in the second. All agreed 1.4 s after the last write, and no machine was lost.

| groups, by size | honest replicas | median, ms | p99 | percent of a core |
| --- | --- | --- | --- | --- |
| the hubs | 400 | 377 | 632 | 18 |
| the largest | 6,636 | 421 | 849 | 3.3 |
| the next 3 | 6,539 | 423 | 741 | 2.0 |
| the next 12 | 7,032 | 465 | 764 | 1.2 |
| the next 48 | 6,752 | 434 | 716 | 0.7 |
| the other 536 | 10,641 | 402 to 411 | 664 to 674 | 0.5 |

Seven times the replicas added 74 ms to the rehearsal's median, and almost nothing to the cost of an operation. So it is the machines that limit the rate, and not the size of the network.
Half of the rate saves only a third of a member's time, since steps and saves cost the same however little they carry. The mean machine was 41% idle.
Even so, 361 replicas fell over two seconds behind, mostly in the first 30 s, and the worst replica's p99 was 18 s. Hosts took up to 57% of a machine in that time.

For the peak, a member would have to cost about a third less. Starting 256 machines took three minutes, and an interruption then left them idle for nearly four. In all the run took 440 core-hours.

## What makes a member cheaper

Two thirds of the replicas' time goes to the four largest groups, at 80 to 375 operations a second. The rows are phases of one run, on machines of which some were full.

| setting | µs for each operation shown | mean idle |
| --- | --- | --- |
| as it was: steps of 31 ms in the largest group, and a save at every other | 207 | 18% |
| saves 150 ms apart, and 192 entries to a bare frame | 192 | 21% |
| **and steps of at least 45 ms, or 30 at a hub** | **176** | 27% |
| or of 70 ms | 165 | 30% |
| 45 ms, and stripes on only 6 links; on 4; on 4 with no young share | 176; 174; 177 | 26 to 27% |

The bold row became the cadence (`engine/cadence.go`), but for the bare frames. A step is 20 ms from 1,800 operations a second, where it was from 900, and a hub's grows with the square root of its links.
Saves are spaced out four times as fast as steps, since an operation waits for only one. By itself that took a member of the largest group in `field --schema groups --nodes 400` from 8.6% of a core to 6.6%,
and `field --rate 500 --phones 66` from 125 µs to 108. **Its price** was 40 ms at the median of that second run, and 50 at its steady p99. So a leaf, which waits for two steps, keeps the old length.

## Hubs

A hub with 135 to 160 links takes 0.22 to 0.47 of a core, by the machine, and sends 3 MB a second. The figures are of the run of 4,800, between machines with room.

| setting | hubs' median, ms | the largest group's | ms of processor a second, for a hub |
| --- | --- | --- | --- |
| **as kept** | 369 | 454 | 330 |
| no stripes from members, and a wait before pulling from them | 440 | 537 | 321 |
| and no young share down to members | 430 | 569 | 339 |

In the run before, every hub pulled as many operations as it admitted, and their median was 620 ms on machines that were a quarter idle. A hub's steps are long, so probably all had taken themselves to be
[short of time](a-slow-replica.md), and relayed nothing to each other. That spares a hub little, and a hub now does it only when behind. In the run of 4,800 they pulled a third. But the rule made no difference within that run, so the cause is not proved.

A hub's list of one group has a run for nearly every entry, and finding each parent's took 4% of its time. The search now starts from the last parent's. Its gain was not measured.

## What failed

The product's settings are in the history, under "sync: try fewer pushes between hubs and members".

- **Fewer members on the slower machines** ("lab: let slower machines have fewer nodes"). The hosts' thefts move within minutes. Four machines that had lost 2 to 17% of their time in one run lost 21 to 35% in the next.
  Nor did a few seconds of `gzip` or of a scheduler's benchmark foretell which machines would be full.
- **A profile of whole machines** showed nothing large. Of the busy time, replicas take 68%, the tunnels 22% and the lab 9%. Of the replicas' time, admitting takes 30% (signatures 13), saving and showing 21, clients 16 and sending 13.
- **Fewer pushing links** were to halve the packets. They saved a sixth of a hub's, and nothing for members.
- **The scheduler.** A laggard got 20 ms a second for four seconds, so I took it to be stuck behind the tunnel's process. But `SCHED_BATCH`, leaving one core free, and a lower priority for the lab all gave 172 to 184 µs.
  Even with a fifth idle, a replica waits for a processor two to ten times as long as it runs.
- **Steps of 90 ms while short** saved at most 8% in the largest group, in phases that also lacked one machine's writes.

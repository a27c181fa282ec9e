# The way through the hubs

## The problem

The median of 40,000 phones was 507 ms, where a tenth of them had 339 and the lines allow 150. The run had no stamps and no times of the hubs' steps, so the rise was not explained.
This page has the rehearsals that explain it, and that judged the changes to [a hub's step](a-hubs-step.md), [the mesh](a-mesh-of-hubs.md), [crowded phones](crowded-phones.md) and [a phone's wake-up](what-a-wake-up-costs.md).

## The questions

Each was written here before its machines were borrowed. One machine has no tunnels and no hosts that steal, and cannot hold 2,500 real phones for each hub.

1. How full are the steps of a hub that has as many links as in the whole network, and at which stage does a write wait? 34 machines.
2. What do shorter steps gain there? What does a mesh gain and cost among 60 real hubs? 87 machines.
3. What is left of the tail when three machines in 27 have half of the cores, as an eighth had in effect in the large run? Do pushes every 100 ms, and not 70, help those? 37 machines.
4. Are 1,000 replicas without hubs no worse, and are their first ten seconds within a second? 80 machines.
5. Is the mesh `ok`, and what do all the changes gain when the old build and the new take turns? 87 machines, and then 34.

## The method

*The tenth* is 4,700 nodes on 7 hubs, of which one lies and one dies, so that each of the others ends with about 2,400 links. *The sixty* is the same nodes on 60 hubs, of which 3 lie and 6 die, with about 320 links each.
A hub has a machine of 4 shared cores, and 27 machines of 8 have 174 phones each. The links and the other flags are [the large run's](sixty-hubs.md#the-commands), with 40 or 45 s of load.

[A patch](experiments/hop-stamps.patch) stamps one write in 128 at each replica, with the link that brought it, and has the script that makes these tables. The times of the steps are in `/metrics`, and in the lab's `hub_steps`.
Machines differ from one cluster to the next, so only [the runs in turn](#old-and-new-in-turn) compare well. Every other figure is from one run.
**The phones' figures include [changes that help only crowded Linux machines](crowded-phones.md),** and no handset. One of those needs a privilege, which these runs had.

## Where the time went

The limit counts lines, at 50 ms each, and nothing for lost packets, processors or disks.

| ms; each stage is a median, with its p99 in brackets | the limit | the tenth, 9e6cac11 | with shorter steps, a trial | 19daa51b | the sixty, 0fe950cc |
| --- | --- | --- | --- | --- | --- |
| from signing until the first hub has admitted the write | 50 | 79 (196) | 67 (116) | 63 (107) | 63 (152) |
| from one hub's admitting until the next has the write | 50 | 117 | 77 | 77 | 72 (204) |
| from a hub's admitting until a phone's step has the write | 50 | 173 (533) | 157 (437) | 154 (435) | 132 (443) |
| from then until the phone has admitted it; has shown it | 0 | 2 (35); 2 (77) | 2 (30); 2 (84) | 2 (46); 2 (99) | 2 (50); 2 (108) |
| **readable: half; 90%; 99%** | 100 to 150 | **377; 638; 1,042** | **301; 504; 828** | **292; 449; 712** | **278; 417; 730** |
| a hub's steps in a second | | 22 | 46 | 45 | 48 |
| ms of a second in those; receiving, admitting, sending | | 722; 73, 163, 441 | 504; 56, 133, 277 | 568; 60, 144, 320 | 266; 35, 115, 101 |
| the mean machine is idle; the worst host takes | | 43%; 22% | 44%; 29% | 41%; 35% | 63%; 40% |

All four were `ok`. **The machines mostly waited.** A hub whose steps filled 0.7 of the time left 80 ms between them, so a hop between hubs took about 150 ms on average, with the admitting.
That explains the rise: seven full hubs already gave 377 ms, and among 60 most writes crossed one more of them.

**Who was last.** This is the slowest hundredth of the phones' stamps, by the stage that was furthest over its usual time.

| | with shorter steps | 19daa51b | the sixty |
| --- | --- | --- | --- |
| it came from a lying hub | 70% | 1% | 0 |
| the last line was slow, which lost packets and a phone's own gap both cause | 23% | 59% | 58% |
| the phone admitted or saved late | 4% | 24% | 33% |
| the hub was late | 3% | 17% | 8% |

The first row was [a bug](bugs/fixed/pusher-that-only-lists-stays.md). Since its fix the tail is mostly on a few machines: one of 27 had 37% of it in the tenth, and 62% in the sixty.
The first run of the sixty, with a trial of the mesh, was not `ok`: [a revived hub crashed](bugs/fixed/mesh-crashes-hub-that-is-behind.md), and one machine started late. Its median was 286 ms.

## Old and new, in turn

These are the tenth on the same 34 machines, with no stamps, the old build first. All six runs were `ok`, and lost no write. The seed decides the kind of the lying hub.

| ms: median; p99 | seed 1, a late hub | seed 2, a corrupting one | seed 3, a boasting one |
| --- | --- | --- | --- |
| fa292cb2 | 351; 1,006 | 336; 849 | 339; 1,816 |
| **0fe950cc** | **256; 583** | **271; 610** | **280; 1,407** |
| seconds until all agreed: old; new | 1.8; 1.4 | 7.3; 1.6 | 1.6; 3.8 |

So the median meets its bar of 300 ms in every run, and **the p99 meets its bar of 700 in two runs of three.** The third shows [an open bug](bugs/boasting-hub-slows-phones.md).

## Weak machines

Three of the 27 machines were swapped for ones of 4, 4 and 5 cores. The host of the last also took 42%, so that it had about three. Both runs were 19daa51b, and were `ok` within 3 s.
The last three rows are from the stamps of the writes that reached a hub within 200 ms, and so are only a diagnosis.

| ms: median; p99 | a hub pushes every 70 ms | every 100 ms |
| --- | --- | --- |
| **the whole run** | **298; 11,440** | **298; 6,123** |
| the 24 usual machines | 277; 704 | 276; 663 |
| the two of four cores | 378; 993 and 564; 2,073 | 375; 865 and 487; 1,255 |
| the one with about three | 4,339; 26,610 | 1,283; 16,086 |
| the busiest hub's packets a second | 53,400 | 46,400 |

So **100 ms was kept.** It cost the good machines nothing here, since a phone now steps when the frame comes. On one machine it had cost the largest group about 20 ms.

**A machine with half of its cores now keeps up,** where those that lost 35% or more had a p99 of 18 s in the large run. **One with three eighths does not.** Its 165 phones need about 2.7 cores, and the lab and the tunnel nearly one more.
Its own writes are then late everywhere, so that one machine in 27 decides the p99.

## 1,000 replicas

These are `field --nodes 1000 --warmup 10 --seconds 60` on the same 80 machines, once each, the new build first. Both were `ok`.

| ms: median; p99 | [fa292cb2](figures/thousand/field-1000-fa292cb2.json) | 80e9ad14 |
| --- | --- | --- |
| the measured minute | 307; 592 | 307; 571 |
| the first ten seconds | 709; 2,110 | 691; 2,089 |

So they are no worse, and **the first ten seconds still miss their bar of 1 s.** [The start of a peak](the-start-of-a-peak.md) has the cause, and a remedy that neither build has.
The gain over [6c07f287's 709 ms](figures/thousand/field-1000-6c07f287.json) is probably the hosts', which took less.

## What stands in the way of 40,000

No rehearsal has had full hubs and a large mesh together, since that takes the whole network.

- **A hub's steps.** Its phones and admitting take about 500 ms a second, and 59 other hubs add about 100, which is argued from the two rehearsals. On the worst hosts the steps took 1.5 to 2.3 times as long as on the mean one, and there they would fill the time.
  In the simulator such a hub's phones move to their other hubs. No real run has shown that.
- **The worst machines.** Five of the large run's 226 lost 43 to 62%. They hold 2% of the pairs and make 2% of the writes, so the p99 is within a second only if nearly all of them keep up.
  A phone takes as much processor time as before: [its gains](what-a-wake-up-costs.md#the-result) went into delay.
- **A boasting hub.** The large run's seed has one among 60, where the tenth had one among 7. [Its phones](bugs/boasting-hub-slows-phones.md) work harder, which tips a full machine over.
- **The last hop** is half of the median: the line, half of the hub's gap, and the phone's own gap on a busy machine.

We guess a median of 300 to 350 ms. We guess a p99 of 0.8 to 1 s if no host takes more than half, and of several seconds if a few do.

## For the large run

- Have each machine make the history before the start is chosen. One slow machine took 73 s over that, and 100 more to start its phones, and so spoilt a run.
- Let every machine end one run before any begins the next. All runs have the same database, so a hub that meets the last run's phones takes its own disk for a restored one. That spoilt another run.
- Stamp one write in 512, so that the stamps of 286 machines are small enough to gather.

## Wrong guesses

- **That shorter steps gain nothing.** An earlier trial shortened the gap of hubs whose processor was full. With a cheaper step and more threads, the shorter gap took 76 ms off the median.
- **That the tail of a healthy run was lost packets.** Most of it was one liar.
- **That a faithful and cheap stand-in for the whole could be made** by giving all the phones to 7 of 60 hubs. Those would then bring three quarters of the writes into the mesh, and push nine times what a real hub does. It was not run.

# The last third of a second

## The problem

[On 1,000 replicas](where-the-time-goes.md#the-third-table) the p99 was 1,345 ms, and the target is 1,000. Seven causes were suspected, and none had been tried on machines.

Hosts differ too much for runs to compare. So each run here used a build with counters and settings ([most are here](experiments/settings-in-turn.patch), for 369cd44b), and changed its settings every 6 or 8 s.
Each setting was on in half of the turns, in a balanced design, and its *effect* is the difference between the two halves. In each turn the machines were ranked by their mean delay from signing to showing.
**Each table is from one run.** Effects under about 10 ms are noise for the quickest machines, under 40 for the next, and under 200 for the last. The lines had a round trip of 100 ms, and lost 2%.

## 600 replicas, with eleven settings in turn

**The question.** What does each setting gain by itself, on the machines that keep up and on those whose hosts take their time? And why are the routes long?
One machine has no stolen time and too few hops. 300 replicas had a median within 30 ms of the model's, and so hide the trouble. 600 on 48 machines is the least that may show it.

The build was 369cd44b. **The records of 20 machines were lost,** being too large to fetch, so the run has no verdict and these are the other 28.

| ms | the quickest 75% | the next 21% | the last machine |
| --- | --- | --- | --- |
| *the host takes* | *4%* | *22%* | *48%* |
| *the mean delay* | *279* | *361* | *1,491* |
| **no feeder, unless the replica is behind** | **−18** | **−51** | −123 |
| **256 heads** | **−11** | +3 | +127 |
| BBR starts afresh each second | −7 | −44 | +297 |
| 64 MB of garbage for every replica | −3 | −43 | −193 |
| steps of 20 ms on a crowded machine too | +2 | −19 | +199 |
| steps of at most 45 ms | −4 | +13 | +425 |
| saves at most 45 ms apart | +10 | +25 | −173 |
| a pull waits 100 ms, not 200 | −2 | +27 | +247 |
| no link counts as queued | +2 | +20 | −49 |
| a follower of a feeder goes on relaying | −4 | −2 | +242 |
| two threads | +1 | +28 | +119 |

- **A feeder costs its follower, and everyone else.** About a tenth of the replicas had one. Without them, 9% of the operations came in four hops, and not 15%.
- **Replicas kept a feeder long after they needed one.** On a machine whose host took half of its time for 40 s, three quarters still had one when that had fallen to 7%. Two relapses make a spell last 80 s.
- **A starved replica took its late receipts for a full line.** On the worst machine up to a third were thrifty, and so had no feeder and pulled everything. One stayed so for the whole run.
- **A machine is saturated from about 45% stolen.** It then spoils its own share of the pairs twice: by what it reads, and by its writes, which take 350 to 900 ms to commit. One such machine in 80 is about 1% of the pairs.
- Three links for each route, in a short run of their own, were 7 ms quicker than two in the turn after. They take a third more pushes.

## 162 replicas, with three small machines

**The question.** A machine whose host takes half of its time decides the p99. Where does such a machine's processor go, tunnel and kernel included, and what shortens its waits?
Hosts cannot be told to steal, so three of 13 machines had only three or four cores.

**Replicas take 80 to 85% of such a machine,** the tunnel 10%, and the lab 2% where it has no liar. Their profile is flat: the fold 15%, signatures 12, assembling 10, admitting 8, receiving 8, staging 6, the change stream 6, sending 5 and the collector 2.
So no tenth is cheap. A profile-guided build had [gained nothing](what-is-left-of-the-cost.md#what-did-not), and was not tried again.

The machines of three cores fell behind. That of four had a mean of 936 ms, **and took a minute to drain what the first five seconds had left it.** The run was not `ok`, since it allowed 6 s to settle.
No setting there beat the noise, which a setting that changed nothing put at 155 ms:

| effect on the machine of four cores | ms |
| --- | --- |
| saves at most 100 ms apart, not 250 | −120 |
| batches of up to 2,048 are shown at once, not 512 | +109 |
| a step waits while a local write is queued | +44 |
| a local write's save takes no peers' operations | +40 |
| steps of up to 120 ms | +47 |
| BBR starts afresh every 4 s | −296 |

## A feeder's link

A feeder sends about 10 MB in 20 s, so the rule that restarts BBR on quiet links left it out. These are the ms until a frame was read, on ten of the lab's field links for each row ([the test](experiments/tcp-delay_test.go.txt), with frames every 25 ms for 50 s).

| | mean | 90% | 99% |
| --- | --- | --- | --- |
| 650 KB a second, never restarted, as a feeder's link was | 129 | 191 | 382 |
| every 20 s | 120 | 181 | 347 |
| **every 5 s** | **110** | **166** | **257** |
| 100 KB a second, every 20 s, as other links were | 73 | 147 | 203 |
| **every 5 s** | **72** | **134** | **188** |

Left alone, BBR paced the first row at about 1.3 times its own rate, and we caught one link at a window of four packets. The rest of a follower's wait is lost packets: one such link loses nine a second.

## 800 replicas, old and new

**The question.** Do the changes together help, on the same machines? And does a wider frontier pay, nearer the full size? That takes 64 machines.

*New* ends a spell once there is room, does not blame the line while saturated, restarts BBR every 5 s, and saves at least every 100 ms. It is the same build, just after *old*, with another seed. Both runs were `ok`.

| seconds since writing began | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
| --- | --- | --- | --- | --- | --- |
| old: p50; p99 | 499; 1,627 | 497; 1,517 | 443; 1,279 | | |
| new | 560; **2,527** | 423; 875 | 375; 836 | 348; 832 | 366; 967 |
| the hosts took, old; new | 15; 15% | 15; 14% | 14; 11% | 12% | 12% |

The hosts eased during the new run, so part of the gain is theirs. **Its first ten measured seconds were worse:** five replicas were still draining the start. Five more settings then took turns, for 96 s.

| ms | the quickest 75% | the next 21% | the last 4% |
| --- | --- | --- | --- |
| *the host takes* | *7%* | *29%* | *47%* |
| *the mean delay* | *335* | *518* | *873* |
| **256 heads** | **−40** | **−56** | −16 |
| **a replica is short only once its steps take 85% of the time, not 60** | **−30** | **−43** | −60 |
| steps of 20 ms on a crowded machine too | −15 | −20 | −40 |
| saves at most 250 ms apart, as before | −1 | +9 | −43 |
| a step waits while a local write is queued | +12 | +25 | +120 |

With 256 heads a write named 150 parents and not 115, and an operation cost no more: choosing what to hold back had cost as much.

## What was chosen

- **A spell of being short ends** once steps have taken under 30% of the time for 2 s. On machines this was not measured apart.
- **A saturated replica does not blame its line,** unless it is a hub. No replica was thrifty on the three small machines, which had this rule.
- **BBR starts afresh at each tick** of 5 s, on a link that has carried only live traffic.
- **192 heads.** In the model of 1,000 replicas, a fifth of them slow, 128, 192 and 256 heads give medians of 341, 311 and 308 ms, and p99s of 543, 504 and 497. The smaller of the two bounds the parents of the first seconds, when every place is taken.
  A replica that is behind still shows 32, and lower rates have what they had. The simulated surge among 40,000 writers drains as before. The simulated partition healed in 28.75 s, and **in 30.25 with 128 heads, which misses its 30.** We take that difference for chance.
  `overload --writers 40000` was not run again. Its writers always fill the frontier, so an operation may cost up to 6 µs more there.
- **A feeder is taken only once steps take 85% of the time,** or the replica is behind. The trial put off all of being short until then. We put off only the feeder, so that hubs and phones keep their larger batches.

**The last two were run on machines only in the forms that the tables give, and never from the start of a run.**

## What was not

- **Saves at most 100 ms apart** shortened the wait for a save by 10 to 90 ms, but the whole delay by nothing that we could measure.
- **One scout in eight.** In [the model](experiments/model-of-pushes.go.txt), with three links and nothing flooded for the first 4 s, it took the median at 14 s from 313 to 279 ms. Flooding the scouts further gained nothing.
  But it costs a fifth of a copy for ever, and took a phone's line past its test's bound. Routes that are learnt from stripes alone do explain the long ones: the model then gives 367 ms where it gave 282.
- **Steps of 20 ms on a crowded machine** gain little here, and [fill one machine](a-hundred-on-one-machine.md) that holds a hundred.

## What stands in the way

1. **The start.** Its first two seconds are pulled, and a cold replica takes 135 to 160 µs an operation for five. A machine with a tenth to spare then needs ten to sixty seconds to drain that, and a backlog is no cheaper than live traffic.
2. **Any machine that loses 45% of its time.** Only a cheaper operation helps it.

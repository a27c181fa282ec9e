# The surge and the later feeder

## The problem

754984bf let a replica that is short of time do without a feeder until its steps take 85% of the time. That gained about 30 ms in the calm.
An outside comparison then found `overload --writers 40000 --nodes 20 --cores 0.5 --surge 4` recovering in 102 s, 159 s and never, where its parent took 35 to 74 s. The bar is 60 s.

## What was tried

**Keeping both.** A replica that has fallen behind does not count as coping until it is easy again. So from the surge's start the rule is the old one, and a calm network keeps the new one.
These runs were on 22 cores, with [the starved hub's trial](a-hub-that-was-starved.md) on 10 others. Three runs each, in turn, all `ok`. The new build has that entry's changes too.

| | b0b9117f | keeping both |
| --- | --- | --- |
| `recover_s` | 67; 46; 154 | 39; 48; 111 |
| `calm_p99_ms` | 525; 480; 477 | 482; 458; 487 |
| `cpu_us_per_op` | 139; 134; 135 | 127; 130; 130 |
| `rss_mb` | 312; 304; 327 | 297; 331; 308 |

**Undoing it.** The feeder comes as soon as a replica is short, as before 754984bf. These runs had all 32 cores, but the host was busy. Three runs each, in turn, all `ok`. Both builds are d315623d, the second with one line changed.

| | keeping both | undone |
| --- | --- | --- |
| `recover_s` | 128; 97; 44 | 73; 80; 60 |
| seconds that the cores waited for their host | 339; 37; 21 | 152; 1; 87 |
| `calm_p99_ms` | 465; 468; 454 | 463; 465; 504 |
| `cpu_us_per_op` | 156; 132; 135 | 142; 124; 134 |
| `rss_mb` | 326; 326; 311 | 318; 305; 323 |

## The choice

754984bf is undone, with its constant. With the later feeder in either form, 9 of the 15 runs that are known took over 90 s. Without it, none of 9 did.
The ranges overlap, the runs are from several machines, and three pairs cannot show a cause. But the recovery matters more than 30 ms, and keeping both was not shown to work.
**The cost** is those 30 ms among 1,000 replicas, which was not measured again. The published figures of 1,000 replicas are of a build with the later feeder.

**The bar of 60 s is still missed,** in two runs of three. That stays with [peak-backlog](bugs/peak-backlog.md).

## What the p99 of each second shows

- **The drain is even, and is bound by the processor.** The delay peaks at 22 to 50 s and falls by about 0.4 s a second. A tenth more for each operation doubles the time.
- **Relapses count.** In the run that took 80 s the backlog was gone after 29 s, on a quiet host. The p99 then went back to 2 or 3 s again and again, for 50 s. All but one of the six runs have such spikes. Their cause was not sought.
- **Some writes wait for a fixed moment.** In the run that took 97 s the p99 jumped four times, by up to 22 s, and then fell by exactly a second each second. So something was stuck for up to 46 s, and was not merely slow. [Held writes](bugs/held-writes-show-late.md) are the first suspect.

## A wrong guess

That the later feeder mattered only once a replica had fallen behind, so that a flag for that would restore the old recovery.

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

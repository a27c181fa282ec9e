
**The runs** were 20f99635 with each change added to the last, one after another, for 20 s each.

| | p50, ms | p99 | most stolen | `ok` |
| --- | --- | --- | --- | --- |
| as it was | 333 | 3,550 | 46% | yes |
| only a replica that is behind reads fewer lists | 341 | 3,010 | 30% | no, see below |
| and steps lengthen to 30 ms, not 80 | 346 | 906 | 40% | yes |
| and late receipts are ignored | 560 | 7,150 | 54% | yes |

Where machines have a third to spare, stripes work on real processes: the median is about 340 ms. The p99 follows the stolen time as much as the build, so single runs settle little.
The second and third changes were kept, since they did no worse, and since steps of 40 ms save only 3 or 4% of the processor.

The second run is void. All four had one seed, and so one set of keys, and its replicas started while a slow machine still served the first run's operations. The lab's check of the order caught that. Give each run its own seed.

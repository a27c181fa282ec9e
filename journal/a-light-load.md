# What a replica costs under a light load

This entry was written afterwards, from the commits and from later runs of the simulator. Other options may have been tried, but only those below are known.
**The processor time and memory that each change saves were not measured apart.**

## The problem

With groups, most replicas see few operations, and each then pays for a whole step and a whole save. [groups-under-load.md](groups-under-load.md) measured 1,929 µs an operation at 8 a second, and 193 at 248.
By the comments of 0dff19f, waking for a step costs about as much as admitting three operations, and a save as much as showing twenty.

## Fewer steps and saves

A step now waits about as long as 16 operations take to come, from 20 to 40 ms. A save waits for 28, from 25 to 70 ms (0dff19f). Network cards moderate their interrupts in the same way.
The short times hold for 3 s after a link opens, since its two ends take turns then, and each wait would add to the others.

That commit also sent a list's entries early whenever a frame had just come, since TCP must acknowledge that anyway. This was taken out again (38f06bd), because it cost a fifth more frames for 13 ms.

These are medians of seeds 1 to 3 of `sim latency --nodes 100 --rate 100 --length 10s --warmup 5s`.

| commit | steps a second | median, ms | p99, ms | bytes an operation |
| --- | --- | --- | --- | --- |
| 6dfdeda, before | 51 | 435 | 577 | 499 |
| 0dff19f, with early entries | 30 | 451 | 609 | 516 |
| 38f06bd, without them. Kept | 30 | 470 | 628 | 483 |

So two fifths of the steps went, for 51 ms at the 99th percentile. The simulator does not show what that saves. An earlier trial of longer steps on real processes had saved almost nothing: 4.05% of a core, against 4.11%.

## One thread

[step-and-threads.md](step-and-threads.md) chose two threads as the least. But by the comments of 6dfdeda, waking even one spare thread is a tenth of all that a lightly loaded process does. So it now drops to one
below 0.12 of a core, and takes a second above 0.2. Above 0.7 it goes straight to every core. On one thread it looks only twice a second, so a burst can wait that long for more.

## In groups

- **A hub pushes the root's operations to the peers that are not hubs,** up to 16 a second (18e0718). Each of those has only one or two hubs, which are nearly always the first to have them.
  In `sim latency --groups 600 --nodes 200 --rate 500 --phones 66 --length 10s`, the p99 fell from 680 ms to 646. Bytes an operation rose from 464 to 480, and duplicates from 6.0% to 9.5%. These are medians of seeds 1 to 3, against b748242.
- **Acknowledgements are kept by chain** (7677bbc). A hub may have a chain of its own in each group. With one list for all of them, its cost grew with the cube of its groups.
- **A device that follows only some groups has caches a quarter the size,** since even the busiest group has under a fifth of the peak rate. At first that held for merge states and warm pages (7bdb5b4), and then
  for the other caches of pages and the log's end too (e19ad22). The size is chosen when the replica starts.

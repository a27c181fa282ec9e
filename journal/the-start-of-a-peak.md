# The start of a peak

## The problem

1,000 real replicas had a p99 of 2.2 s in the first ten seconds of a peak, and 709 ms once settled. [Earlier runs](the-last-third-of-a-second.md) showed that the first seconds were pulled, but not why.

**Everything here is from the simulator,** with real histories, field lines, 5% liars, and 2,000 writes a second that begin at once. It has no cold caches and no host that steals, and each figure is from one run.
**The cause was found, but the remedy is [only a patch](experiments/quick-meter.patch), and the bar of a second is still missed.** Hubs have [a remedy of their own](a-mesh-of-hubs.md#where-a-write-waited).

## The cause

These are counts for each operation that was admitted, among 120 replicas with about 17 links each.

| seconds since writing began | to 0.5 | to 1 | to 1.5 | to 2 | to 2.5 | to 3 | to 3.5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| links whose stripe had it | 2.2 | 1.2 | 0.6 | 3.0 | 3.4 | 3.2 | 3.1 |
| links that were asked for young operations | 0 | 0 | 0 | 0.1 | 10 | 17 | 17 |
| links on which it was listed too late to be pushed | 2.6 | 2.1 | 0.6 | 0 | 0 | 0 | 0 |
| pulled | 13% | 56% | 79% | 45% | 12% | 1% | 0 |
| admitted by a reader that kept routes | 1% | 0 | 0 | 0 | 2% | 63% | all |

1. **Readers gave up their stripes just as the peak began.** The allowance for second copies is in bytes, and grew by half a copy in each deal, while the cost of a copy grew a hundredfold. It grew faster only once a meter with a memory of a second had found the line broad.
2. **The window for live traffic follows the same meter,** from 32 KB. What it held back was then too old to push.
3. Routes are learnt only from flooded operations, so they began after 2.5 s.

## The options

The simulated replicas take the long steps of a crowded machine at first. A real machine is idle in a calm, so some rows have steps of 20 ms from the start.

| p99 of the writes of each second, ms | first | second | third | pulled |
| --- | --- | --- | --- | --- |
| as it was | 1,013 | 643 | 470 | 58% |
| an oracle gives every line all its copies | 1,143 | 733 | 483 | 22% |
| an oracle gives it a window of 512 KB | 724 | 569 | 505 | 47% |
| both | 575 | 550 | 354 | 4% |
| short steps alone | 828 | 583 | 475 | 53% |
| short steps, and a meter of 200 ms for the window | 730 | 562 | 489 | 47% |
| short steps, and a meter of 100 ms for the window and the copies | 582 | 544 | 335 | 5% |
| a meter of 200 ms for both | 797 | 539 | 384 | 14% |
| the same, with steps that shorten at the first large batch | 748 | 508 | 363 | 13% |
| a meter of 100 ms for both, which the window heeds from 128 KB a second | 772 | 568 | 371 | 11% |
| **the same, from 256 KB a second** | **899** | **523** | **419** | **16%** |

With the last row but one, 250 replicas went from 1,060, 718 and 515 ms to 814, 500 and 428, and from 66% pulled to 13%.

## The patch, and why it is not in the product

With the patch, which is the last row, the uplink also measures what prompt receipts show to have left in about the last 100 ms. Beyond a narrow line's rate, that widens the window, and the reader deals all its copies at once.

**The quicker rows cost phones.** Sixty replicas on phones' lines at 100 writes a second had medians of 409, 424 and 405 ms in three seeds, and 442, 413 and 433 with the lower threshold. With the patch's, those runs give the same figures as before.
Where a third have broad lines, at 500 writes a second, the first five seconds' p99 was 1,823, 1,768 and 2,215 ms, and is 1,930, 1,919 and 2,207. That is the cost.

**Two long tests fail with it,** and their limits were not to be changed without a second reader. Four seeds were tried, to understand them:

- `TestAPhoneWithThirtyPeersKeepsUpAsALeaf` allows 0.8 of the downlink. It takes 0.78 to 0.81 without the patch, and 0.76 to 0.82 with it. Its own seed gives 0.78 and 0.82, so that looks like chance.
- `TestAReplicaThatIsShortOfTimeTakesFewCopiesAndGoesOnRelaying` wants over 3,750 pushes. That holds in all four without the patch, and in two with it. We guess that routes, which save copies, are learnt before it begins to count.

The patch also gains only about 120 ms in each of the first two seconds, where the real run misses by 1,200. So it should first be timed on many machines.

## Wrong guesses

- That links which count as queued matter. In the simulator they are under 1% of the entries. On real machines they were half, so slow steps must cause that, and the patch may not remove it.
- That a link's own receipts could feed the quick meter. Seventeen links each ask for one after 4 KB, at about the same moment, and a phone's line then seemed broad.

## What is left

A cold replica takes a third longer over each operation, and its first seconds have four copies until the routes are learnt. Only a run on many machines can say how much of the 2.2 s that is.

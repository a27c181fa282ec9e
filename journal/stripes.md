# Stripes, and a frontier of 128 heads

## The problem

With processors to spare, a write's p99 was 600 to 800 ms, where flooding takes about 200. Most operations were pulled, which is three trips over each link,
and each replica then waited until two thirds of its links had listed the operation. And after a stall the network recovered slowly or never,
since a write named up to 1,000 heads.

## What was chosen

A reader gives each link a *stripe* of the ids, so that three links push each operation. Relays also flood the eighth of their operations that have come the fewest hops.
A replica shows an operation at its next save, unless that would make more than 128 heads at the peak rate. The wait for two thirds of the links is gone.

## Each option by itself

These are from a model of 1,000 replicas with at least 12 peers, 5% liars, 2,000 writes a second, steps of 20 ms and a core each. One run of two seconds each.
*Share* is the part of a list that is flooded for having come few hops. Unless a row says otherwise, it shows at once within 128 heads.

| design | p50, ms | p99 | parents | bytes |
| --- | --- | --- | --- | --- |
| 4376b9f1: share 1/32, waiting for two thirds | 490 | 678 | 320 | 529 |
| the same with a share of 1/8 | 442 | 644 | 331 | 893 |
| the same with 3 stripes, and 1/32 | 388 | 500 | 305 | 934 |
| showing at once, 1,000 heads, no stripes, 1/32 | 536 | 832 | 212 | 452 |
| no stripes, 1/32 | 568 | 824 | 141 | 401 |
| no stripes, 1/8; 1/4; 1/3 | 460; 348; 294 | 702; 582; 526 | about 140 | 629; 919; 1,175 |
| 3 stripes, no share | 732 | 1,008 | 140 | 670 |
| 4 stripes, no share | 632 | 882 | 138 | 789 |
| 3 links push everything, no share | 626 | 862 | 125 | 670 |
| 4 links push everything, no share | 552 | 764 | 122 | 787 |
| 3 links push everything, 1/8 | 304 | 470 | 126 | 939 |
| 3 stripes, flooding only what came from its author | 436 | 606 | 128 | 643 |
| the same, showing at an age of 260 ms, told by hops | 450 | 648 | 168 | 695 |
| 1 stripe, 1/8 | 458 | 698 | 144 | 661 |
| 2 stripes, 1/8 | 330 | 516 | 127 | 790 |
| the same, relaying before the parents have come | 270 | 486 | 126 | 940 |
| the same, with 256 heads | 320 | 534 | 187 | 893 |
| **3 stripes, 1/8** | **284** | **428** | **123** | **939** |
| the same, with at least 14 peers | 276 | 414 | 123 | 974 |
| the same, with steps of 10 ms, for 13% more processor time | 248 | 376 | 123 | 972 |

No part gains alone. Showing at once is slower than waiting, and stripes without the share are slower still: a write then names parents that its next hop lacks, and waits for
the last of a hundred at every hop. Flooding the first hops is what gets young parents there first.

## In the product's simulator

`tidewatch-lab sim latency`, one seed each, at 60f95563 and after. The simulator counts more bytes than a real link carries.

| network | p50 before, after | p99 before, after | bytes before, after |
| --- | --- | --- | --- |
| 200 replicas at 2,000 a second | 447, 196 | 596, 322 | 440, 1,176 |
| 300 at 100 a second | 463, 188 | 618, 293 | 537, 1,264 |
| 200 at 300 a second, a fifth of them liars | 444, 175 | 616, 284 | 516, 1,265 |
| a group of 66 at 8 a second | 453, 185 | 680, 426 | 1,792, 2,018 |
| 100 at 500 a second, two thirds on phones' lines | 571, 378 | 913, 788 | 301, 334 |
| 100 at 100 a second, all on phones' lines | 606, 510 | **787, 887** | 473, 616 |
| 60 at 2,000 a second, with CUBIC | 406, 363 | **538, 577** | 387, 717 |

With 40,000 writers behind 24 busy replicas, the p99 was back under a second 5 s after a stall of 5 s, with 142 parents. It had taken 13 s, with 578.

The two rows in bold got worse. Where lines have no room for second copies everything is pulled, and showing at once then costs about 100 ms at the p99.
Keeping the old wait for that case would have meant two rules for showing, and was not built.

## What the first version got wrong

- **The allowance for pushes was the limit at peak.** A link pushes about 120 KB a second there, and could be 32 KiB ahead of its credit. After a lost packet it ran out, and its stripe was pulled.
  With 64 KiB the p99 among 200 fell from 418 to 322 ms. That is probably why an earlier trial on real processes halved the p99 at 500 writes a second, and gained 8% at peak. The model has no allowance.
- **Phones drowned.** A device learns that its line is narrow only from a queue, and thirty links could fill ten seconds of one first. So second copies grow by half a copy in each half second, and a queue makes the device *thrifty*.
  When a narrow line tried again after ten seconds, the p99 with two thirds phones was 1,180 ms. It now waits five minutes.
- **One stripe for a leaf** gained 28 ms, but a third of its operations came twice, since the pull raced the push. A leaf asks for none.
- **Links that never push left gaps.** Leaves and liars now get stripes only on top of those that cover the circle.
- **CUBIC cannot carry 120 KB a second** with 2% loss: 781 ms. Relaying nothing on a link with a standing queue made that 960 ms, or 807 once readers stopped waiting for stripes that fail
  (the commit "sync: relay no pushes on a link that has a standing queue"). Leaving such a link its stripe, and dropping only the share, gave 577.
- **A small team sent five copies for nothing.** A replica that has three quarters of its operations straight from their authors asks for no stripes. So `field --nodes 12` does not show their cost.

## Wrong guesses

- That a few links pushing everything would beat stripes, since a link that carries everything in order never makes a write wait for a parent. It does without the share. But such a link waits for a lost packet half of the time, and it takes seven hops.
- That a fourth stripe could replace the hop counts.
- That a device with 600 groups stalled because its link was renewed. Its peer was sending back, as news, the 600 grants that the device had just shown it. The new timing only exposed that.

# Phones among busy peers

## The problem

With two thirds of 100 replicas on phone links and 500 writes a second, the p99 was 4 to 7 s against a bar of 1 (13c7242, b554bb6). A phone has 188 bytes of uplink for each operation, and 400 of downlink.
The operation takes about 170, and each list that the phone reads or sends takes 6 more, plus headers.

A device whose uplink proved narrow was already a *leaf* (78f1b7f): it pushed only its own writes, listed the rest 200 ms late, and read only eight lists.

## What was tried

The simulator's figures are for 100 replicas, once the first seconds are past. Only the last two rows were committed.

| | simulator's p99 | 50 real replicas |
| --- | --- | --- |
| as it was | 2,382 ms | |
| read every list, but send lists 600 ms late unless the peer pulls from them | 2,083 ms | |
| read four to eight lists, and stop the others at once | 924 ms | |
| and list 100 ms late | 888 ms | 3,865 ms |
| and send no list on a choked link, unless its peer pulls one entry in twelve (fa25aff) | 873 ms | 849 ms |

**Listing later** was meant to let each leaf leave out what its peer had listed first. It left out only a fifth, and phones with 27 links still filled their downlinks.

**Choking was slow.** Credit could not be taken back, so a choked list ran on for 4,096 entries, which is 8 s. A sender now keeps to the latest credit, and a window of zero stops it in a round trip.

**The simulator then passed, and real replicas did not.** It gives most replicas 12 to 20 links, and the lab gives 8 to 30. A log of each real phone's links showed that the laggards had 24 to 30. They read
five lists and still *sent* 29, which is 116 KB/s on an uplink of 94.

## What that broke

A reader whose peers are all leaves may be sent no list at all, if it had one good source and loses it. One real replica fell 5.5 s behind in that way, and a test showed 4.2 s.
Only the reader knows that it is short of sources. So when fewer than two of its lists are moving, it opens one again whose sender has choked it (7d2d72a). The test's longest delay is now 0.7 s.

A leaf stays one for five minutes, where it was one: going back to relaying fills the uplink again. That makes a wrong verdict dearer, so late receipts count only if they keep coming,
which they do not in an outage, and only while the device's own steps are prompt.

At 100 ms, a leaf on a quiet network relayed half as much as any other replica, since those gather their entries for up to 200 ms. Its delay is now counted from when a relay would have listed, and it relays 2% as much.

**Under CUBIC it made things worse.** Loss makes every link queue, so a tenth of the replicas on broad lines took themselves for leaves, read four narrow links, and fell behind for good at the peak rate (6596b7b).
A line that receives over 256 KB a second is now never narrow (07674a7).

## Open

On 100 real replicas for two minutes (6596b7b) the p99 was 996 ms. It was about 940 for 70 s, and between 1,070 and 2,020 in each ten seconds after that. The cause is not known.

## A device whose peers are all leaves

With stripes, `field --rate 500 --phones 66` had a steady p99 of 620 ms on some seeds, and 950 to 1,400 on others. I first took that for a regression, but an older build did the same on the same seed.
The delay by node showed the cause, which may be that of the open case above too. About one node in 75 has no link to a laptop. Every leaf choked its list, so its writes waited for a trial, up to 6 s. And it heard of everything a leaf's delay late.

A leaf now takes a peer to be *stranded* if the peer pulls one operation in 32 from it, and lists late. The figures are medians from `TestLeavesCarryAPhoneThatHasNoRelay`.

| | to the phone, ms | from it |
| --- | --- | --- |
| before | 593 | 6,712 |
| a leaf lists to a stranded peer at once, and never chokes it | 435 | 539 |
| and pushes that peer's writes on, as it does its own, up to 16 a second | 443 | 196 |

The first test for a stranded peer was the list's demand. A new list starts in demand, so a phone took relays for stranded, and pushed twice as much.
A liar can pass for stranded. It then costs a leaf one list each way, and 64 pushes a second of 512 bytes at most.

**A thrifty phone that is no leaf** goes on sending every list, with its uplink nearly full. In a busy network a narrow line now makes a leaf at once. In one run each of 15 or 20 s, that took the p99 from 1,152 to 1,047 ms,
and from 1,181 to 1,047 with 400 replicas in groups. Becoming thrifty 300 ms sooner, for two seconds, changed little and was not kept.

**A queue that stayed hidden.** Some phones took seven seconds to notice a full uplink. Their links' quickest round trips were 150 to 300 ms on a path of 100, having been measured between quiet steps,
so receipts that had queued for 200 ms passed for prompt. A busy device on a line that is not known to be broad now judges receipts by its nearest link.
In `sim latency --groups 600 --nodes 400 --rate 2000 --phones 66 --warmup 5s --length 6s`, the p99 on three seeds went from 2,104, 1,576 and 877 ms to 652, 678 and 677.
The first three seconds of a sudden load are still slow: a phone with 25 links fills its uplink with entries alone.

**Neither bar is shown to be met.** No quiet machine was free for the final build. On a shared one, `field --rate 500 --phones 66` had a p99 of 910 ms over two minutes, against a bar of 800,
with 246 bytes an operation on a phone. 4376b9f1 had 248 in one run of 25 s on a full machine. A stranded device still has a median of 700 to 900 ms, so two of them decide the p99.
With 400 replicas in groups, other work filled the machine, and the p99 was 10.5 s. Over half of the starved replicas took themselves for leaves. Both runs were `ok`.

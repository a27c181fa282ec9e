# Where a write's delay goes

## The problem

At 832eacd, 300 replicas on 24 machines had a median of 535 ms and a p99 of 745. A prototype of the same protocol had 428 and 659 on the same machines. The bar is 750 at 1,000 replicas.
An operation took 359 bytes of the 480 allowed, so there were about 100 to spend.

## How we looked

The production code ran in the simulator, with the benchmark's topology (8 to 30 peers) and a probe that stamped each (write, replica) pair: first listed, first asked for, come, admitted, due, shown.
The probe and the switches were not committed. At 300 replicas and 2,000 writes a second it gave 508 and 721 ms for that commit, so it is a fair guide. Mean times, in ms:

| 300 replicas, before | share | listed | come | admitted | shown |
| --- | --- | --- | --- | --- | --- |
| pushed by the author | 5% | 83 | 84 | 142 | 399 |
| pushed by a relay | 4% | 205 | 244 | 251 | 450 |
| pulled | 91% | 260 | 427 | 431 | 516 |
| the pairs at the p99 | 1% | 391 | 689 | 700 | 724 |

- **The tail hears late, and then loses a packet.** It has few links, and none of its neighbours was reached by a push. So it pulls in a second round, which starts 190 ms after the first.
  A lost packet holds up its link for 145 ms, and at one frame a step a link is in that state for about a fifth of the time. With no loss, the p99 at 1,000 replicas fell from 611 to 506.
- **Only the first hop waits for parents,** for 58 ms. Everyone after it inherits that. Pulled operations do not wait.
- **The tail does not wait to be shown,** beyond 20 ms for the next save. The median does.
- **Liars cost 6 to 25 ms.** A step of 40 ms in place of 20 costs 95, and one of 10 ms saves 30.
- **Relays hardly pushed.** A hop count was pushed only if all of it fitted in a relay's share, 1/32 of a list. Below about 520 replicas nothing did, and at 1,000 nearly half the share went unused.
  The prototype spends tokens, and has no such cliff.

## What was tried

One run each. Copies are the duplicates that a replica receives for each operation; one is about 290 bytes.

| 300 replicas, 2,000 writes/s | p50 | p99 | copies |
| --- | --- | --- | --- |
| before | 508 | 721 | 0.22 |
| **fill the share** with a random part of the next hop (79cf950) | 440 | 663 | 0.32 |
| and ask two links if over a third list it within moments (af52871, removed in e1149f2) | 438 | 639 | 0.48 |
| and show at two thirds of the links, not half (7d4c595) | 445 | 617 | 0.47 |
| the same at three quarters; at 85% | 464; 499 | 624; 655 | 0.46 |
| **two thirds, without the second link** | 456 | 642 | 0.33 |
| two thirds, with a share of 1/24 | 427 | 596 | 0.59 |

| 1,000 replicas, 500 writes/s | p50 | p99 | copies |
| --- | --- | --- | --- |
| before | 411 | 617 | 0.15 |
| fill the share; one of 1/24 | 391; 376 | 572; 552 | 0.36; 0.46 |
| the author hands out a budget of copies, 0.6 a replica, which each relay divides | 392 | 564 | 0.29 |
| hedge at 1.4 answer times, not 2 | 409 | 604 | 0.27 |
| hedge once half the links have listed it | 407 | 580 | 0.31 |
| show at a quarter; at once | 415; 452 | 657; 714 | 0.17; 0.16 |
| save after every step | 405 | 612 | 0.15 |

On machines, the twelve replicas whose records were kept had 413 and 560 ms among 300, at 3a4e37e.

## The choice

Relays fill their share, and showing waits for two thirds of the links, which is free. `PushShare` is the dial if there are bytes to spare.

The second link bought 25 ms for 0.14 copies, and was taken out again. On 1,000 real replicas (d1f4570) an operation took 510 bytes with it, duplicates were 29% of all, and the processors were the limit.

- The budget of copies (spray and wait, Spyropoulos and others) is a little better than filling the share, as it makes up for an author with few links. But it needs the size of the network, and a number on the wire that a liar could raise.
- A flag on each entry, saying that the sender had to pull it, tells a reader exactly that it is in the second round. At 100 replicas it gave 600 ms where counting links gave 607, so the wire stays as it is.
- Among 100 replicas, filling the share bought 11 ms for a third of a copy. So a relay pushes nothing if over 1/12 of its operations come straight from their authors.

## Wrong guesses

- That hedging sooner would cure lost packets. TCP has made the loss good before a hedge can be answered. With no liars, a patience of eight answer times gave the same p99 as three.
- That the hedge's patience could then be raised, to pay for the second link. Three answer times saved 0.16 copies, but a mute liar then delayed a new link by 700 ms, and twelve narrow links were used less well. Both tests failed, and the patience stayed.
- That 100 bytes were free to spend. They were at 300 replicas. At 1,000 the further 200 parents take most of them.
- That a short run at full size would do. With 1.6 s of warm-up, 1,000 replicas were still widening their windows, and the figures were 100 ms and 300 bytes too high.

# Why the delay triples under attack

## The problem

In `hostile`, thirty peers attack one replica. Its p99 was 2.9 times its calm p99, against a bar of 2, and the release's was 2.3 times.
The ratio had grown only because the calm p99 fell, from 307 ms to 239. Under attack both builds took about 690 ms, and nobody knew why.

## What was tried

These are runs of `hostile --calm 4 --seconds 14` on a shared machine, with seeds 1, 2 and 3. Each change was tried by itself.

| guess | change | p99, ms |
| --- | --- | --- |
| | none | 674; 795; 815 |
| Large frames make steps long. Some took 290 ms while the machine was overloaded | leave them for a later step, after 4 ms (committed, and reverted) | 484; 1,254; 832 |
| Peers that read for ever fill the uplink | at most 96 KB of backlog in flight on a link | 641; 1,032; 892 |
| A small network has no second path | stripes while there are many links | 768; 981; 522 |
| Bursts overflow the downlink | receive windows of 16 KB from a link's start | 339; 674; 583 |

The victim uses only a quarter of a core, and reads only 4 MB a second of a line that carries 6. But the kernel showed the honest peers resending 12% of their packets in the attack's first two seconds, against 2% before.
**A link is read slowly, and yet its peer may fill the receive window at any moment.** Thirty such windows are several times the line's queue. Each operation descends from all the authors' latest, so one link that
waits for a second retransmission holds up every operation.

The meter already narrowed a window to 32 KB, but only once the shared allowance had run out. And every frame that was sent to the peer opened the window again, since earning nothing counted as earning.

## The choice

A window opens only once its link has earned 16 KB. While more than four links draw on the allowance, each gets 16 KB at once. A lone link still brings a large operation at full speed, which narrowing every new link would have cost.

The two builds ran side by side on the shared machine, with seeds 1 to 6. Every run was `ok`.

| | before | after |
| --- | --- | --- |
| p99, ms | 870; 691; 644; 776; 803; 400 | 377; 727; 489; 333; 295; 445 |
| over the calm p99 | 3.0; 1.8; 2.3; 2.6; 2.8; 1.4 | 1.3; 1.7; 1.7; 1.0; 1.1; 1.5 |
| growth of memory, MB | 23 to 35 | 24 to 42 |

The calm p99 was 272 to 432 ms in those short runs, so the ratios flatter both builds. The full run on a quiet machine has not been made.
A join from twelve peers over the same links took 5.3 and 5.7 s, against 5.4 twice.

# What a wake-up costs

## The problem

A replica that sleeps between operations pays mostly for waking. At fa292cb2 a phone's wake-up that saves cost 1.3 ms of processor time, where the hardware needs 0.3.
And `field --nodes 10 --rate 200 --link none` cost about 900 µs an operation, three times what it did before [replicas with time to spare acted at once](one-rule-of-pacing.md).

## Batches in a small mesh

Each replica of that run woke, saved and told its streams for nearly every operation. These trials fixed the least gaps by hand, once each, on four cores of a busy machine.

| least gap between steps; between saves | median, ms | µs an operation |
| --- | --- | --- |
| as before | 7.9; 9.0 | 803; 891 |
| 10 ms; none | 10.5 | 721 |
| 15 ms; none | 14.0 | 640 |
| 20 ms; none | 16.0 | 642 |
| 24 ms; none | 16.6 | 511 |
| 6 ms; 17 ms | 15.9 | 733 |
| 20 ms; 19 ms | 18.5 | 548 |

So spacing out the saves alone buys little for its delay, and a save should follow each step at once.
A longer gap for every replica would be wrong, since in a large network an operation waits for a step at each hop.
**So only a replica on which nobody waits gathers a batch** (`engine/batch.go`). It hears the authors themselves, has no followers, and is not the centre of a star.
It waits as long as ten operations take to come, 25 ms at most, and not at all below 40 operations a second, with under five links, or while a client waits for a procedure's answer. Its own writes go out at once.

Three runs each, in turn, on four cores of a machine that others kept busy:

| | µs an operation | median, ms |
| --- | --- | --- |
| fa292cb2 | 816; 733; 832 | 9.8; 14.8; 9.9 |
| with batches (e9a0dac0) | 591; 536; 645 | 16.9; 19.3; 12.5 |

## A phone steps as its pusher's frames arrive

A log of every step of a phone showed two things. In a small group two steps in five found nothing to save.
And every operation waited twice for a batch: up to 70 ms at the hub, and then up to 100 ms until the phone next looked.

**Now the phone leaves its pusher's link unheld, and steps when a frame comes** (`pace/arrivals.go`). Its gap counts only from such a step. The standbys' lists wait in the kernel for that step, or for 250 ms.
A phone whose frames come faster than its gap goes by its own clock as before, so a crowded phone still saves seldom, and a pusher cannot hurry it.

The first form gained almost nothing. Whenever a standby had listed an operation ahead of the pusher, the engine asked for a step every 25 ms until the grace was over, and so kept the phone on its own clock half of the time.
The engine now asks for one step, when the grace ends. The review of the peers, once a second, also waits for the next frame.

These are three runs of real `serve` phones behind three hubs, with 40,000 keys writing, lossy links, and the lab's live query and change stream. Each build had 18 phones, and all shared two cores of a busy machine.
The figures are for the largest group, the next fifteen, and the rest.

| | ms of processor a second | median delay, ms | p99, ms |
| --- | --- | --- | --- |
| before | 35.7, 18.4, 9.1; 36.7, 18.7, 9.2; 39.2, 20.8, 9.8 | 293, 286, 279; 292, 283, 267; 293, 292, 272 | 569, 522, 527; 549, 522, 566; 577, 522, 535 |
| **listening** | 36.7, 19.0, 8.5; 37.9, 18.9, 8.5; 39.7, 21.1, 9.2 | 252, 264, 228; 258, 268, 228; 268, 265, 226 | 497, 487, 497; 517, 504, 552; 580, 502, 489 |
| and hubs that push every 100 ms | 34.0, 16.9, 8.0; 33.6, 16.7, 8.1; 37.2, 18.5, 8.8 | 276, 261, 239; 274, 261, 235; 283, 261, 240 | 560, 555, 517; 948, 552, 514; 569, 530, 544 |
| every 120 ms, an earlier form, one run | 35.5, 17.7, 8.5, against 38.1, 20.0, 9.7 | 296, 269, 255 | 698, 583, 546 |

So listening takes 20 to 45 ms off the delay, and 7% off a small group's processor time. It adds 2% to the others', which save a little more often.
A longer gap at the hub turns that delay into a tenth of the processor, but a lost packet is found only by the next, so the tail pays.

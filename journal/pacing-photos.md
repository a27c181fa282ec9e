# Pacing photos

## The problem

Photos that fill an uplink must leave the p99 of other writes within a tenth. A phone's uplink carries 94 KB/s, so 3 MB takes at least 32 s, and each 10 KB of queue adds 100 ms to every write.

## One connection

A link is bare Noise, with no multiplexer. A second connection would spare writes the wait behind a photo's lost packets, but would need its own dial, through the same NATs and relays, and would share the same queue.
It was not built. Values travel as notes on the link, so the step and the sync engine never see them.

The receiver asks for slices of one packet or more, at a rate that it adjusts by the delay of the answers. The sender answers only while its link has no queue.
A link that carries values is not held for the step, since that would add up to 80 ms of false delay.

## What was tried

First on a simulated link with no loss, 100 KB/s and a round trip of 120 ms:

| rule | 3.15 MB takes | p99 of the queue |
| --- | --- | --- |
| judge each round by its quickest answer; rise by half, later by 6% | 40.5 s | 95 ms |
| the same, with a rise that slows near the last ceiling | 40.2 s | 95 ms |
| cut after three late answers in a row; rise by 1% near the ceiling | 38.1 s | 34 ms |

The guess that the rise was too steep was wrong. A round's quickest answer is its first, so a queue was seen a whole round late.

Then on real processes, with `bench photos --seconds 240` and 2% loss each way:

| rule | share of the uplink | p99 without photos, then with them, in ms |
| --- | --- | --- |
| no pace, and a sender that ignores its queue (one run of 60 s, stopped early) | about 85% | the writes of a 20 s period had not all shown until the 32 MiB photo was through, 7 minutes later |
| the third rule above (579bc49f) | 25% | 526, 409; 463, 453 |
| a late answer counts only if it is no less late than the one before | 54% | 416, 440; 398, 449; 439, 433; 440, 485 |
| the same, with a sender that waits for its queue, in eight periods (kept) | 53% | 391, 540; 493, 456; 476, 400; 474, 387; 427, 516; 459, 505 |

The third rule expected the answers behind a lost packet to come all at once. A trace showed them 16 ms apart, so each loss passed for a queue. But their delays fall, and a queue's do not. That change alone doubled the rate.

Eight further runs compared a threshold of 5 ms and a deeper cut with the kept 10 ms. The share fell from 50–54% to 42–52%. Their p99s are void: the machine was badly overloaded for some minutes, and they showed photos making writes faster.

## Where it stands

The mean p99 rises by 3% in the last six runs, and by 7% in the four before. Single runs range from −18% to +38%, and half of the ten are at or beyond a tenth.
A run's p99 is its 24 slowest writes, and one retransmission timeout delays several, so single runs say little. The median rises by 10 ms.

Longer runs settle it. With `--seconds 480`, each p99 rests on 4,800 writes. Six ran at a time:

| folders | p99 without photos, then with them, in ms |
| --- | --- |
| on a shared disk | 526, 1,811; 503, 1,710; 528, 1,784; 583, 1,789; 551, 1,786; 538, 1,814 |
| in memory | 514, 440; 433, 437; 430, 461; 449, 453; 454, 455; 422, 466 |
| in memory, a later build | 465, 447; 418, 431; 534, 408; 446, 412; 535, 399; 416, 436 |

The first six began together, on the build before [the index](index-of-handles.md), and the machine's load reached 150 while they ran. That they agree so closely suggests one stall that all shared, and [a quiet disk showed no rise](last-copies-of-values.md#do-values-delay-writes).
Of the other twelve, eleven rise by less than a tenth, and one by 10.4%. The median rises by 11 ms, which is one slice's time on the uplink. The p90 rises by a quarter, most likely since a write waits behind a photo's lost packet. Only a second connection would remove that.

Photos take only half of a lossy uplink, against 83% of the simulated one without loss. Each loss stops the requests for a round trip. More in flight would fill those gaps, with a queue that writes would wait in.
Over loopback 32 MiB took 1.4 s, and 3,000 small values 3.6 s.

## As last measured

[`tidewatch-lab bench photos`](../lab/README.md#photos) sends a photo from one phone through a hub to another, over links of 750 kbit/s up, with a round trip of 100 ms and 2% loss.
These are twelve runs with `--seconds 480`, on a busy x86 server, with the folders in memory.

| | mean | range |
| --- | --- | --- |
| 3 MB to the hub, which is killed half way | 60 s | 58 to 63 |
| from the hub to the second phone | 33 s | 31 to 34 |
| the share of the uplink that photos take | 53% | 53 to 55 |
| p90 of other writes, without photos | 210 ms | 203 to 219 |
| p90 of other writes, beside photos | 265 ms | 258 to 273 |
| p99 of other writes, without photos | 460 ms | 416 to 535 |
| p99 of other writes, beside photos | 437 ms | 399 to 466 |

On a server's disk, values [delay other writes just as little](last-copies-of-values.md#do-values-delay-writes). A phone's slower flash has not been measured.

## A peer that is short of processor time

The outside check saw large values crawl over loopback, at 130 to 430 kB a second, three times and always on an overloaded machine. A process that waits for a core answers late, and the pace took that for a queue.
But a slice that came within some time proves that the path carries so much in that time. The rate now stays above half of the best such proof of the last 3 s. On a phone's path that is about the least rate anyway.

| | before | with the floor |
| --- | --- | --- |
| a model in which the peer runs for 4 ms between pauses of up to 100 ms | 6 kB/s | 16 MB/s |
| 32 MB between two processes that share two cores with 20 busy loops | 11.9 and 12.3 s | 8.5 and 7.3 s |
| the same with 60 loops | 28.8 s | 19.6 s |
| the same with none | 1.8 s | 1.2 s |
| 3 MB on the simulated phone's link, and the p99 of its queue | 38.1 s, 35 ms | the same |
| `bench photos --seconds 240`, three seeds side by side: 3 MB to the hub | 59, 60 and 61 s | 63, 60 and 60 s |
| the p99 of other writes beside photos in those runs | 405, 456 and 421 ms | 394, 432 and 366 ms |

An earlier pair gave 492 and 562 ms, on a machine so busy that the p99 *without* photos was over 900 ms in both.

With 20 loops the sender now needs 0.9 s of processor time and gets a tenth of a core, so the pace is no longer the limit. Busy loops did not bring about the check's own crawl, so only the model shows the cure of that.

- **The floor at first left a slowed path idle,** at 40% of its rate. The pace forgot an old least delay only at the least rate, which it no longer reached. It now does so at any rate that the late slice itself has proved.
- **Letting 64 KB wait in the sender's link** took the 20 loops to 5.8 s in one run. It was not kept, since a write would wait behind those bytes.

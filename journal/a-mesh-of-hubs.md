# A mesh of hubs

## The problem

With 7 hubs the main job's median was 339 ms, and with 60 it was 507. Each hub linked to about 16 others, so half of the hubs were two hops from an author's three.
On real machines a hop between two full hubs takes about 150 ms, of which the line is 50. A write also waits for all its parents, and so for the slowest of many paths.

## The options

These are from [the simulator](experiments/sixty-hubs_test.go.txt), one run each: 60 hubs of which 3 lie, 1,200 phones of which 60 lie, 2,000 writes a second, and lines of 50 ms that lose 2%.
Each hub's step takes a time of its own, from 10 to 50 ms. The delays end at admitting, and the counts are what a hub gets from other hubs.

| | to hubs, ms: median; p99 | to phones | frames a second | KB a second | entries a second | copies |
| --- | --- | --- | --- | --- | --- | --- |
| 16 links each, with stripes and flooding, as it was | 219; 389 | 364; 712 | 460 | 1,700 | 30,000 | 4.4 |
| a plain mesh, with the same pushes | 152; 238 | 291; 624 | 1,630 | 4,300 | 115,000 | 11.4 |
| a mesh in which the author's hubs push, with two stripes besides | 151; 231 | 288; 617 | 1,620 | 2,380 | 118,000 | 5.1 |
| **the same with no stripes** | **150; 228** | **286; 612** | 1,580 | 1,980 | 116,000 | 2.7 to 3.9 |

## What was chosen

A hub with over 48 links calls every hub that has a card, up to 64 links, and the families take turns. A hub pushes what a follower has brought to every hub that asks for young operations.
A hub asks for stripes too unless that brings two copies of each operation. So hundreds of hubs, hubs that are linked by hand, and authors with one hub still have what they had. No message changed.

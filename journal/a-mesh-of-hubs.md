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
| **the same with no stripes** | **150; 228** | **286; 612** | 1,580 | 1,980 | 116,000 | 3.9 |

The last row's rule for dropping the stripes was wrong, as told below. With the right one a hub gets 2.7 copies, in 1,600 KB a second.

With steps of 10 to 20 ms and 600 phones, nearly every step had a frame for every hub. So a link now waits between frames, which costs little, since a hub takes the first of three copies.

| the gap | to hubs, ms: median; p99 | frames a second |
| --- | --- | --- |
| none | 131; 162 | 2,280 |
| 35 ms | 138; 181 | 1,260 |
| **50 ms,** as for a follower | **142; 194** | **950** |

## What was chosen

A hub with over 48 links calls every hub that has a card, up to 64 links, and the families take turns. A hub pushes what a follower has brought to every hub that asks for young operations.
A hub asks for stripes too unless that brings two copies of each operation. So hundreds of hubs, hubs that are linked by hand, and authors with one hub still have what they had. No message changed.

| as it was, and as it is, with steps of 10 to 50 ms | to hubs, ms: median; p99 | to phones | frames a second | copies |
| --- | --- | --- | --- | --- |
| 60 hubs at 1,000 writes a second, of which six die: before | 219; 404 | 355; 826 | 370 | 4.0 |
| after | 165; 263 | 290; **862** | 760 | 2.6 |
| 150 hubs at 400 a second, with 16 links each | 245; 376 | 365; 635 | 330 | 5.0 |
| with about 64 each, and so with stripes | 200; 374 | 327; 608 | 760 | 3.7 |

Where hubs die, the phones' p99 is in the two seconds after that, and the mesh does not help it. The later build also has other changes to phones and hubs.

## Where a write waited

- **For the second hop,** and for parents that had one.
- **For a stripe.** An author's hub flooded only an eighth of its list. Among 7 hubs, three sevenths enter at each, so most of those went only to the readers in whose stripe they were.
- **On a link that counted as queued,** which a slow hub's links all may. Such a link was not flooded. What has entered the mesh is now pushed on it too, and even when it is late.
- **At the end of a calm,** when nobody had asked for young operations. Hubs now always do. The first second's p99 to phones went from 1,287 to 1,186 ms, the next from 1,048 to 668, and the third from 853 to 615.
- **After a pull from a slow phone.** Such a write spread by stripes alone. It now enters the mesh like any other.

## On real machines

One run had 60 hubs of 300 links, before the gap. Its median was 286 ms and its p99 712, where [an earlier build](sixty-hubs.md#six-more-rehearsals) had 313 and 862 on other machines. Other changes had landed too.
From hub to hub took 62 ms at the median and 120 at the p99, in 2.8 copies.

**The cost** is the lists, which name every operation on every link. That hub's steps took 290 ms a second. By its profile, scanning, sending and reading the lists took about 55 of those, and writing to the other hubs up to 35.
Adding up each hub's statement for the bound on memory took 13, and is now done once. The choice of what to push is also cheaper. Neither saving was timed.
The plain mesh and the old graph were not timed beside it on real processes: 60 hubs on five shared cores measured only the crowding.

Leaving entries out would cost more. A record names its parents by their places in the list, and 100 pushes a second with 57 names each are more than 2,000 entries.

## Wrong guesses

- **That a hub could judge the mesh by the hops of first copies.** A slow step finds several copies waiting, and takes any. So three hubs in ten seemed to need their stripes, and kept them. A hub now counts all the copies that came directly.
- **That the simulator had reached every state.** A revived hub crashed in that real run: benching links cleared the end of a slice that the mesh's deal then read. No simulated hub had been behind. Tests now have hubs that are strained, leaves, narrow, paused and cut off.

## What is left

A hub's own write has one copy, so a lost packet delays it by a round trip. A thief's hubs can still fill the slots for callers, as they could when those were 18.

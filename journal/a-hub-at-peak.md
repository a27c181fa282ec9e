# A hub at the peak

## The problem

In the whole network each of 60 hubs has 2,000 links, and makes 74,000 deliveries a second. [hubs-and-leaves.md](hubs-and-leaves.md) gave the phones their hubs, and left the peak alone.
Two thousand real phones do not fit on one machine, so `bench hubs` came first: three real hubs, and 2,000 phones with the product's links and engine over a history in memory.

At 46598010 that collapsed, in one run on a crowded machine: 12,500 deliveries a second, a p99 of 40 s, and no convergence. The step's goroutine had four fifths of the profile, and under a tenth of that wrote to sockets.
At a tenth of the size, a phone got 2.8 copies of each write.

## The roofline

| for each second at the peak | cores |
| --- | --- |
| taking in 2,000 writes, as any replica does | 0.15 |
| 13,500 frames out, at 9 µs for the kernel | 0.12 |
| 5,800 frames in, at 5 µs | 0.03 |
| 70,000 records and 210,000 entries, copied and sealed | 0.05 |
| in all, partly argued | 0.35 |

## What was built

`bench hubs --cores 2 --seconds 12`, on 32 quiet cores with the lossy link, three runs each and alternately. All were `ok`.

| commit | p99, ms | a hub's cores | the step's goroutine | KB a link | copies | linking 2,000 phones, s of a hub's time |
| --- | --- | --- | --- | --- | --- | --- |
| af03cde9, with changes 1 to 3 | 4,208, 7,554, 5,540 | 1.12 to 1.14 | 0.92 | 141 to 185 | 1.22 to 1.33 | 12 to 13 |
| with 4 to 8 too, just before 561e6a9e | 671, 734, 507 | 0.73 to 0.81 | 0.40 | 101 | 1.02 | 6 to 7 |

The changes were not timed one by one. Where a figure is given below, it is the share of the profile that the change removed, or a test's.

1. **One hub pushes, and two stand by** (`fetch/pusher.go`). Copies went from 2.8 to 1.02, and a write still takes one trip.
   The first design had the phone pull each record once, which takes three trips and a frame back for every frame. A third of the ids from each hub would make every write wait for the slowest of three, since parents come by the other two. Neither was built.
   A standby lists every 300 ms, and is asked 150 ms later. The share that was late is squared and summed, and the hub with the least sum pushes. Under four operations a second all three push.
   In the simulator, a hub that begins to withhold delays a write by 750 ms at worst, and then raises the p99 by 29 ms.
   **A liar can still mint writes that only it has,** and so make honest pushers look late. As the pusher it then delays a phone by what the standbys take, about half a second.
2. **A phone lists to its hubs once a second,** and leaves out what the hub has listed. It sends 1.3 messages a second to a hub.
3. **The squares.** The acks' sort was 14% of the collapsed hub, hashing the heads of all 600 groups for each quiet link 8%, looking for each peer's groups 5%, and the uplink's search for who had passed an operation on 5%.
   The lists of one group now share a *lane* (`feed/lane.go`). By argument, a list of the largest group would otherwise have grown to 1.5 MB in three minutes.
4. **A lane's records outlast the step.** This is what ended the collapse in the table's first row. Records were shared only for the last 1,024 operations, which is half a second.
   A reader any later had each encoded again, at 11 µs, and answering pulls took half of the step's goroutine. So a hub that was once late stayed late.
5. **Links rest between turns** (`engine/turns.go`). Looking at 2,000 links took about 18 ms of each step, so steps were 70 ms apart, and a write waits for one at each hub. A step now looks at 8% of quiet links.
   An earlier trial found that skipping links gains under 5%. That was so while the squares hid it.
6. **Other cores seal and write the frames:** 0.18 cores off the step's goroutine.
7. **Only links that talk are read at every step.** The empty reads were 7% of a core at 14 steps a second. Waking for each frame costs 4%, however short the steps.
8. **The window for live traffic has 2 KB for each link.** It began at 32 KB, so one write to 60 phones took 617 ms in the simulator, and now takes 180.
9. **A phone leads the beat** (`transport/beats.go`). An idle phone moved 8.76 MB a day, and now 4.48: one run of ten minutes each, with 20 phones and six hubs, both ways and with headers.
   Beating every 30 s on all three links would cost the same, but a phone that had moved to another network would notice only after 40 s. Hailing one hub every 10 s keeps that at 20. No carrier's NAT has been tried.
10. **A hub that lists under half of the writes within 2 s is of no use,** and is replaced. One that lists in time and never answers is found only once it is asked.
11. **All links together may hold 512 MB** of entries, records, credentials and unsent frames. Beyond that the heaviest are closed. The kernel's buffers and the inbox are bounded only for each link.
12. **A hub keeps every peer's note and list of keepers.** It kept 256, so a phone's note was gone within a second. It still saves only 256, and has the rest again as its peers return.

Other runs at 561e6a9e, one each, all `ok`:

| run | result |
| --- | --- |
| `hubs --cores 2 --kill --seconds 15` | p99 803 ms, worst 1,710; the busiest hub took 0.85 cores |
| `hubs --cores 2 --hubs 2 --phones 1000 --rate 100 --seconds 15` | p99 456 ms; 0.16 cores, and 70 KB a link |

With all the changes, on the quiet machine, one run each and all `ok`. The `field` runs have `--schema groups --phones 66 --unreachable 100 --discovery --history 20000 --seconds 15`.

| run | p99, ms | worst | copies |
| --- | --- | --- | --- |
| `field --nodes 400 --hubs 6`, with two seeds | 480, 530 | 996, 943 | 1.09, 1.08 |
| `field --nodes 100 --rate 1000 --hubs 3` | 329 | 574 | 1.10 |
| the same with `--lying-hubs 1`, which is one kind of liar | 334 | 691 | 1.21 |
| the same with `--hubs 4 --dying-hubs 1` | 396 | 875 | 1.08 |
| `hubs --cores 2 --seconds 12`, where a hub took 0.97 cores and 122 KB a link | 698 | 1,217 | 1.02 |

That hub is dearer than the 0.73 to 0.81 cores above. The hubs' pushes to each other and a busier host are both suspects, and were not told apart.
One copy has a price. With three copies, the 100 replicas had a p99 of 288 ms, and those on phones' lines 193 where they now have 333. On a machine with no idle time, 40 replicas had 2,100 ms, and 2,792 beside a liar.

At 3bf769fa, 2,000 real phones on 23 machines, with three hubs of two cores: `ok`, a p99 of 780 ms, 0.94 cores and 336 MB a hub, and 1.04 copies.

## Wrong guesses

- **The light phones hid a bug.** They were narrowed to their group, and a real phone follows all that it may read. The engine told a hub from a fellow by that, so real phones went on getting 2.3 to 2.9 copies while the benchmark showed 1.02.
  `unreachable_copies` in `field` found it. The light phones are no longer narrowed, and an acceptance test has a real phone.
- **Lending turns only to links with a backlog** looked harmless. It changed which link brings an operation first, and so which lists a strained replica keeps. It now applies only among a hub's many links.
- **The phones would be cheap.** They take 40 µs an operation, or 14 cores with the link, mostly in the engine's own assembling.

## What stands in the way

A hub is at about 2.3 times its roofline. In the real phones' run, of 0.93 cores, 0.22 were in `Flush`, 0.20 in writing frames, 0.18 in admitting and saving, 0.11 in the scheduler and in reading, and 0.03 in reviewing peers.
`Flush` is mostly cache misses, on about 18,000 turns a second.

These came next, and [sixty-hubs.md](sixty-hubs.md) has what became of them:

1. **The first hop.** In that run the p99 to the hubs alone was 589 ms. Each of three hubs heard every author, so `HearsAuthors` had it ask the others for no pushes, and a write that a packet had lost waited for a list and a pull.
   That rule no longer applies above `limit.StepLinks` links, which took the simulator's p99 to the hubs from 306 to 127 ms. The p99 of `hubs` did not move, so the rest of that tail is still to be found.
2. **Sixty hubs.** Nothing here has had a write cross more than two hubs. The standbys' grace of 150 ms assumes that hubs differ by less than that.
3. **A stall of all hubs at the peak** was not run. Whatever is a second old counts as backlog, which is served by turns that were made for a phone's uplink.
4. A full hub still looks at every link for each call. A set of links still allocates 376 bytes for each change above 192 links, which is now about 1 MB a second. A hub remembers up to 250 KB of each phone's list, which takes hours to fill.

# A hub's step

## The problem

In a tenth of the network at 9e6cac11, each of 7 hubs had 2,400 links, and took 22 steps a second, of 33 ms each. The median was 377 ms, and the p99 1,042.
From one hub's admitting a write to its reaching the next hub took 137 ms on average, and to its reaching a phone 193, where the line takes 50.

| a real hub, ms in each second | |
| --- | --- |
| taking in frames | 73 |
| admitting | 163 |
| `Flush` | 335 |
| the rest of sending, which is mostly waiting for the last step's writers, or for a thread | 106 |
| beside the step: sealing and writing | 200 |

So steps took 0.7 of the time, and the pacer left 75 to 80 ms between them. That rule is for a replica whose steps cost much the same however little they do. A hub's do not, since each follower has a gap of its own.
The hub used 1.07 cores, which earned it two threads, on a machine that was 40% idle.

**The limit.** A frame with only news needs about a dozen cache lines of its link's state, or about 1 µs if the misses overlap. With 14,000 frames, 210,000 entries at 30 ns and 115,000 records at 100 ns, `Flush` needs about 35 ms a second. That is argued.
It was ten times that, and its profile was flat: a turn took about 14 µs, spread over dozens of small functions that each missed the caches. Each step also looked at every link twice, to choose the turns and to review the uplink.

## The changes

1. **News turns** (3936f79c, `engine/news.go`). A follower that has sent nothing since its last full turn, and is owed nothing but news, runs only `sendEntries`. The states of eight links are fetched from memory together.
   The turns lie side by side in one array, and a lane tells whether a list has news. The uplink reviews only the links that have backlog.
   A link that rests has a full turn every second, not every 300 ms. A change that concerns all links still reaches each within 300 ms, and before any more news.
2. **No step waits for the followers' frames** (54861948, `node/outlet.go`). Other hubs' frames are written first. While the followers' writers are busy, a step gives followers no turns, so nothing is copied and nothing piles up.
3. **A hub's steps stay 20 ms apart** until they take 0.62 of the time (f5c45b22, `node/pace`). Its saves, and its patience with its peers, follow the old rule.
4. **A hub takes every core from 0.42 of one** (6a60fb9f, `tuning/threads.go`).
5. **The uplink remembers a ping for each link** (f1800155), and **followers rest while the window for live traffic is full** (5d1723b1). See [the stall](#the-stall).
6. **The directory remembers operations' partitions** (a96e1df7). To open a list for one small group, a hub read thousands of entries, and the same ones for each follower.

## What they gained

On the same kind of machines as above, with 1 to 4 and [the phones' first changes](crowded-phones.md), one run each:

| | before | after |
| --- | --- | --- |
| median; p99, ms | 377; 1,042 | 301; 828 |
| a good hub's steps a second; ms in them | 23; 665 to 727 | 50; 413 to 497 |
| its `Flush`, ms a second | 335 | 225, in over twice as many steps |
| its cores | 1.07 | 0.80 |
| from one hub's admitting until the next has the write, median ms | 117 | 77 |

On one shared machine, change 1 took `Flush` from 174 to 93 ms a second and a hub from 0.44 to 0.34 cores, in one run each of `hubs --rate 500`.

The next runs are `hubs --phones 900 --rate 150 --seconds 6`, in turn, on eight cores that other work kept full. All were `ok`. Each row adds to those above it.

| | the busiest hub's cores | ms in steps, each second | of them sending | median, ms |
| --- | --- | --- | --- | --- |
| 9e6cac11 | 0.22; 0.22; 0.22 | 230; 185; 213 | 171; 133; 152 | 191; 187; 189 |
| change 1 | 0.19; 0.18; 0.19 | 170; 120; 154 | 112; 75; 95 | 190; 183; 187 |
| 2 | 0.18; 0.17; 0.20 | 126; 115; 126 | 74; 69; 69 | 187; 187; 185 |
| 3 | 0.20; 0.19; 0.19 | 145; 160; 133 | 90; 98; 72 | 191; 192; 188 |
| 4 | 0.21; 0.20; 0.23 | 141; 147; 161 | 86; 92; 99 | 187; 191; 185 |

At this load the cadence sets the gap, so change 3 does not act, and its row shows the noise. **Change 4 costs such a hub about a tenth more processor time, and gains it nothing.**
Both are for a hub near the peak, which these cores could not carry, so their gains were not timed by themselves.

Change 6 was timed once, while 2,000 phones linked: sampling went from 95 to 15 ms in each of a hub's seconds, `Flush` from 147 to 83, and `linking_cpu_s` from 5.3 to 4.3.

## The stall

Changes 1 to 4 made `hubs --stall 3` worse, until change 5. The light phones had six shared cores, which the backlog fills, so all receipts come late.

| `--rate` 450 or 500 | `recover_s` |
| --- | --- |
| 9e6cac11 | 3; 2; 4 |
| with change 1, and with more of 2 to 4 | never, in all seven runs |
| with change 5 too | 2 on a quiet machine, and 4 at a rate of 600 |

With 900 phones at 200 a second, and `--stall 3 --kill --revive`, 9e6cac11 and 74ddc18f each recovered in 1 s, in three runs in turn.
They converged in 2.5, 2.5 and 2.0 s, and in 2.4, 2.0 and 1.9. The revived hub took 1.4, 1.5 and 1.3 s of processor time, and 1.3, 1.1 and 1.1.

The uplink kept only the last 256 pings. A hub at the peak has about that many on their way, and far more after a stall. So the oldest, which show a queue, were dropped, and the hub did not slow its frames down.
The old hub did notice, probably because its slow steps sent fewer pings. The same ring kept late receipts from moving the window for live traffic. 14e1fdc1 mended only that, and did not help.
While the window was full, every follower had a full turn in each step, 26,000 a second, and followers with no news joined the line for backlog.

**One slow hub of three** sheds its phones, in [the simulator](experiments/one-slow-hub_test.go.txt). At three times the others' price it is 76% busy, keeps its third of the pushes, and the p99 stays near 400 ms.
At five times it would need 125%. Its share falls to 3% within 16 s, and the p99 is 579 ms and then 433. Admitting is free there. A trial with real processes met a full machine, and both builds collapsed.

## What lost, or was not built

- **Making the frames on another goroutine.** Sealing and writing were already off the step. Making a frame uses the feed, the lane, the uplink's window and the history, so it would need the step's lock, or copies of all four.
  After change 1, news turns are 78 of a real step's 402 ms, so that could gain a fifth of the step and no processor time. Change 2 gives other hubs the same precedence without a second owner.
- **Frames that are made once for a group.** Each link has its own salt in the checksum, its own credit and its own key. The records, which are nearly all the bytes, were shared already.
- **[Keeping what is known of an operation across steps](experiments/lane-summaries.patch)** took `Scan` from 23 to 15 ms a second, once, which is 2% of a hub. An operation that had become a leftover could then be listed, so it was not worth that.
- **[Longer gaps for followers while steps are slow](experiments/stretched-news.patch)** showed no gain, on three hubs that shared one crowded core and collapsed either way. It has had no fair trial.

## Why a hub shows a write late

A hub showed a write 180 ms after it had relayed it, and now does after 111. Its saves are spaced out by its steps' share: they were 250 ms apart, and are about 160. The rest is the fsync, the fold and the frontier.
No phone waits for that, since a hub relays before it saves, so the rule was left alone.

## Wrong guesses

- **That the stall's trouble was the quicker steps,** which would list to standbys sooner. It came with change 1, which leaves the pace alone.
- **That receipts which had left the ring were the whole of it.**

## What stands in the way

Of a real hub's 0.8 cores, sealing and writing take 0.19, `Flush` 0.22 and admitting 0.10. Its tunnel takes another 1.2, for 50,000 packets a second, and none of these changes saves a packet.
`Flush` is still six times its limit: full turns are 40% of it, and each record is looked up for each link. A review of the peers stops the steps for about 10 ms, three times a second.
A step has no bound on the lists that it opens, so one took a second while 2,000 phones linked, before change 6.

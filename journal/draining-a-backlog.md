# Draining a backlog

## The problem

With 40,000 writers and half a core for each replica, a surge of four times the peak rate for 20 s never drained. A trial that only eased constants drained it in about 60 s, and then relapsed for no known reason.
Among 1,000 replicas, those that fell behind got dearer, from 171 to 235 µs an operation, and took the others with them.

The limit is simple. The surge brings 160,000 operations, and 2,000 a second follow. To be level 60 s after it, half a core must take 280,000 in 80 s, which is **143 µs each,** on the slowest replica.
So nothing may get dearer as the backlog grows.

## How we looked

Every replica logged its gauges, its held operations and its heads every two seconds, with the reason for each operation that was shown without room. Two replicas were profiled in each ten seconds, one that writes and one that does not.
The runs marked † had 10 nodes on a machine that other work kept full, and where an operation cost about 1.4 times as much. Only their mechanisms and their shares count. Each is one run.

## The five loops

| loop | how it showed | change |
| --- | --- | --- |
| **Old parents fell off fixed tables.** A backlog's writes name parents that are as far back as it is long. Seven tables ended at 62,000 to 131,000 operations, and beyond each a parent cost a name, a search or a read | † At 9044cead an operation went from 130 to over 400 µs as the backlog passed 100,000. Names for parents took 7% | One measure, the *reach*, sizes them all (`history/reach.go`). A reader's `Credit` says how far back it can resolve a distance |
| **Held operations were dear.** Each kept 600 bytes of the collected heap, each child read its prev back and decoded it, and each parent was a cache miss in the frontier | † Paging took 13%, and the collector 14% | Marks are bitmaps. A paged operation is a record of about 150 bytes with no pointers, which has its verdict. The collector then took 4%, and paging 9% |
| **Statements fed on each other.** A replica that is behind has doubts, and so *waits*. Every change of a sender's doubts was news to a reader that waits, and each statement that a reader heard changed its own. So all restated all their heads to all, five times a second, and each head was sought on the disk | 19% of a replica that was behind among 1,000. † With 600 groups a statement had 12,000 ids. The rate fell from 2,500 a second to 100 within a minute, in two runs of two, and the bytes for an operation rose from 450 to 3,400 | Searches by id are remembered (`history/sought.go`), only the latest heads are sought, and the gap between statements doubles while only doubts change |
| **A slow replica took its own slowness for the network's silence.** The rules that end a wait go by pauses, and by authors in each 8 s. A replica that stalled, or that admitted under 256 operations a second, showed every head. Its next writes were merges of thousands of old parents, which every other replica paid for | † Starved replicas went from 32 heads to 14,499 and 12,776 | A crowd is counted over operations, not seconds. Time in which the replica had work waiting, or did not run, is no pause |
| **The room for liars' chains widened honest frontiers.** Most honest writes of a backlog replace only their own prev | † Replicas that do not write went from 32 heads to 1,000 in 30 s, and hubs to 16,000. The lab's writers leave this rule out, so no figure had shown it | A crowd's backlog makes no such room |

The third and the fourth are the likeliest causes of the trial's relapses: both begin only late, and on one replica. We did not run the trial again to prove that.

## Groups

Nothing bounded the heads of a group, and the largest has 5,700 writers. Each partition now has a frontier of its own. A group may show 512 heads, which the calm never reaches, and 8 while the replica is behind, since a hub has 600.
A hub's thousands of heads then made three costs quadratic: the journal moved its list for each head that was covered (4% †), a write looked up every head's partition (7% †), and so did each statement. The log already describes its heads for the journal, and all three use that now.
Validation looked at each of a group's parents (8% †). It now looks at the two deepest, as it looks at one in the root.

## A replica that is swamped

One that is behind, and has no time for what has come, takes steps of up to a quarter of its lag, so that signatures come in batches of 512. If it writes, it saves slices of up to 4,096 where it saved 256. Its change streams ask the tables less often, which had taken 10 to 14% of it.
It does not fetch its doubts by id, which had taken 4.5% of a starved replica among 300. None of these was timed alone.


## Where it stands

**No bar for a backlog is met yet.** Each figure is one run with seed 1, a shortened calm and profiling on, on 32 cores that ran nothing else. The surges have 20 nodes of half a core.

| run | commit | result | µs an operation | most memory |
| --- | --- | --- | --- | --- |
| surge, plain and with groups (the two ran at once) | about 2cd92d7a | replicas that do not write were level 63 to 70 s after it. Those that write stayed 125,000 to 158,000 behind | 123 to 165 | 328 MB |
| surge with groups | just before ef92f09a | no merges and no relapse. Replicas that do not write were level after 50 to 57 s. The four that write took 67 s or more, and the worst had 27,800 left, of 94,000, when the load ended | 128 to 152 | 326 MB |
| partition of 30 s, 40 nodes, `--busy 0.65` (the host took 9% of the time) | the same | 18,000 to 36,000 were left after 42 s | 155 to 249, against 135 in the calm | 245 MB |

So in a surge an operation no longer gets dearer as the backlog grows, but **a backlog is not yet cheaper than live traffic,** and it does not take a join's path.
These runs do not cover the plain surge at the last commit, the stall, a join, or the lab's hostile scenarios.

In the surge with groups, a replica that does not write spent 21% on admission, 16% on signatures, 11% on staging, 10% on packing frames, 10% on sending and 9% on the fold. One that writes also spent 12% on its own writes, and 10% on its change stream.

**Tried, and not kept.** A frontier of 12 heads while behind, in place of 32, made the plain surge about 10% cheaper. It also made 368 merges and a commit p99 of 4.6 s, and gained nothing with groups.

## What next

[following-a-feeder.md](following-a-feeder.md) has what came of this, and later figures.

1. The writing replicas' extra fifth, since they alone miss the 60 s.
2. [Packing](packing-a-backlog.md) takes 10% of a swamped replica, and unpacking about 3%. One that is `Behind` could pack only for partial readers (`IsBacklog` in sync/engine/flush.go). This was not tried.
3. A paged operation is decoded twice. Paging is 9% in all.
4. A hub should state its own lag, so that its members count as behind with it.
5. A join is bound by the step's lock, and nothing here changed that.

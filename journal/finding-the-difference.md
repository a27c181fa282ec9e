# Finding what a returning replica lacks

## The problem

Two replicas that have been apart must find what each lacks. Walking the DAG back takes a round trip a level, and three days are
50,000 levels. The method must also cost little when little differs, as every new link starts with it, and must give a peer that stalls nothing to hold.

## What was settled by reasoning

- **Compare tips, not operations.** Holding the tip of an author's chain means holding the chain. That makes the sets 40,000 items
  instead of 12 million, and 200,000 missing operations by 10,000 authors a difference of 10,000.
- **Each attempt stands alone.** A rateless table could be streamed until it decodes, but the decoder would keep it meanwhile. We send
  a prefix, and if it fails a longer one from the start. That repeats a few bytes, and a staller costs no memory.
- **Items are hashed under a salt for each link.** XOR of ids that authors can choose is easy to forge. With a salt that they do not know, it is not.
- **The feeder decodes,** so that it can start announcing in the same round trip.

## Three methods, measured

Package ranges (range-based reconciliation) and the comparison are in 82c47df, and were removed in 4054809. To repeat it, there:
`go test ./internal/ranges -run none -bench . -benchtime 100x -cpu 1`. There are 40,000 tips, and 100 seeds a cell. Each cell is mean round
trips until the feed starts, and mean kilobytes in both directions, as encoded. A tip that differs is two items to a sketch: theirs and ours.

| tips differing | sketch, as first built | ranges, 4 ways | 16 ways | 64 ways | list every tip |
| --- | --- | --- | --- | --- | --- |
| 0 | 1, 1.8 | 1, 0.06 | 1, 0.2 | 1, 0.8 | 1, 703 |
| 1 | 1, 1.8 | 5.0, 0.5 | 3, 0.8 | 2.0, 1.8 | 1, 703 |
| 10 | 1, 1.8 | 5.0, 3.5 | 3, 5.8 | 2.4, 10 | 1, 703 |
| 100 | 2, 15 | 5.3, 25 | 3, 40 | 3.0, 61 | 1, 703 |
| 1,000 | 2.03, 132 | 6.0, 162 | 3, 227 | 3, 240 | 1, 703 |
| 3,000 | 2.01, 702 | 6, 362 | 3, 465 | 3, 490 | 1, 703 |
| 10,000 | 2, 705 | 6, 756 | 3, 748 | 3, 782 | 1, 704 |
| 20,000 | 2, 706 | 6, 1,021 | 3, 803 | 3, 837 | 1, 704 |
| CPU, both sides, ms | 9 up to 10 tips, then 20 to 25 | 15 to 38 | 12 to 21 | 13 to 25 | 11 to 13 |

The machine was busy, so CPU is rough. It leaves out reading the log, which is the same for all.

**What a staller makes us hold.** With ranges, the tips sorted under the link's salt: 1.5 MB a link, measured, and then the difference
found so far. The alternative is to sort again for each message, at about 8 ms. With a sketch that fails, nothing. With a list
that stops half-way, which is also the sketch's last resort, what the feed would need anyway and a few map entries for each author that differs (not measured).

**Sketches stay.** They never take more round trips than ranges, and take fewer bytes from 10 tips to 1,000. Ranges win by under 2 KB when
next to nothing differs, and by a third to a half at 3,000, where the largest sketch is too small and we list. A limit of 16,384
symbols should close that gap. It was not tried, as it doubles what a liar can make us decode.

**The constants.** The first sketch has 64 symbols. With 32, 10 differing tips need a second trip half the time; 256 costs 7 KB on every
link and still fails at 100. A retry has twice the estimate: with 1.6 times, 1,000 tips cost 246 KB and 2.23 trips. One constant was
poor. A retry that failed was quadrupled, past the limit and so into a list. Doubling brings 1,000 tips from 132 KB to 115 (f8851c1).

## Where a real rejoin's time went

`bench rejoin` showed its first operation 17 round trips after the link came up, against a bar of 5, though the protocol took only 3.
One traced run, in ms from the link's start:

| until | what |
| --- | --- |
| 65 to 100 | the first sketch, which reads 40,000 tips' ids from the index |
| 230 | it fails, and a list is asked for |
| 1,120 | 680 KB of list cross a cold, lossy connection |
| 1,270 | the feeder walks 10,000 chains, twice, much of it after the last part has come |
| 1,390 | 63 KB of announcements arrive |
| 1,720 | a pull, and its answer |

Now the list goes in parts of 4,096 that are worked on while the next travels, one walk serves for two, and the first 32 operations
are pushed in a small frame of their own (c0173f8). Alternate runs, three seeds, with the folders in memory because on the shared disk
one run stood still for 9 s, presumably in `fsync`:

| | before (6d9968a) | after | bar |
| --- | --- | --- | --- |
| round trips to the first operation | 17.8, 18.1, 17.6 | 12.8, 10.4, 14.0 | 5 |
| seconds to one hash | 19.0, 14.0, 13.4 | 12.7, 12.4, 14.2 | 12 |
| with 10 missing, one run: round trips, bytes | 6.4, 19,342 | 2.3, 11,467 | 5, 20,000 |

The seconds followed the machine's load more than the change. After the first three they go on checking and saving, in one loop. Opening the
window four times as fast saved 80 ms in a test on ideal links, and was not kept, as the window is memory that a peer controls.

**No list can meet the bar of 5.** The protocol now took two round trips, but a cold connection needs about six to carry
the list, and no method above is smaller at that difference. It is worse with many peers, each of which gets a list: 7.5 s apiece on a
phone's uplink, by arithmetic.

## Doing without the list

Announcing too much costs about 3 bytes an operation, so the feeder needs only a tight superset of what the reader lacks. Three ways
to get one were considered, and only the last was built.

- **Guess from a sample of tips,** and sweep up with a sketch afterwards. It breaks the rule that every parent of an entry is an earlier
  entry or already held, on which blame and rescue rest.
- **Walk back from anchors.** The reader names some of its operations, and the feeder walks its log back in two colours until all that is
  open descends from one of them. That was the plan, until we looked at real parents: an operation names its grant, and its author's
  last operation however old. The walk could not end before the start of the log.
- **Cut both logs at a depth** (88e3c01). Depth is the same on every replica, so two logs that agreed down to some depth have the same tips
  there, whatever their order, and the first small sketch decodes. A late arrival below the cut is one more item in it. The anchors
  (*landmarks*) only choose the depth, and need no trust: the reader's come with its first sketch, about 50 at growing distances, and the
  feeder answers with up to 256 across the gap where they stop being known. It takes two round trips, and no walk of parents.

Making a cut reads the index back to that depth. The engine makes one at a time, over as many steps as it needs, charges it to the peer's key, and
keeps none. A peer that cannot pay gets the list, as does a difference that no depth explains. The reader adds up to 256 operations just
above its cut, without which the first pushes are of things that it has. It acknowledges any others that both held with `Had`.

`bench rejoin`, seeds 1 to 9, alternately with and without landmarks in otherwise equal builds (c822983 for three seeds, then e26c109), folders in
memory. The machine was heavily shared, and unevenly. Every run was `ok`.

| | list | cut | bar |
| --- | --- | --- | --- |
| round trips to the first operation | 12.6, 13.2, 12.3, 11.4, 13.2, 11.3, 11.7, 10.2, 11.7 | 4.3, 5.6, 5.4, 6.2, 7.2, 10.7, 3.8, 4.9, 3.6 | 5 |
| their median | 11.7 | 5.4 | |
| seconds to one hash | 21, 18, 22, 14, 14, 13, 14, 14, 20 | 21, 22, 31, 15, 22, 22, 12, 16, 21 | 12 |
| percent of the machine idle | 22, 20, 14, 37, 53, 61, 43, 54, 21 | 17, 13, 10, 34, 16, 36, 55, 31, 21 | |
| bytes an operation, seeds 1 to 3 | 156, 156, 156 | 153, 153, 153 | 220 |
| bytes with 10 missing, seeds 1 to 3 | 15,042, 11,171, 11,037 | 13,332, 13,081, 12,919 | 20,000 |

**The bar was met in four runs of nine, and missed at the median.** In traces, 200 ms is the two round trips and 30 to 130 ms each of the two cuts, which
run one after the other; the rest looks like lost packets. The benchmark also appears to miss the first sketch's 90 to 180 ms on a
cold index, with either method, as the peer is listed only after that step. Making the two cuts at once is the next thing to try.

The seconds were worse with cuts, 21 against 14 at the median. They follow the idle share closely, and traces show no further
reconciliation and a steady rate from the third second on, so we put it down to load. That wants checking on a quiet machine.

One mistake was caught by an existing test. In a wide DAG the cut explains nothing, and we retried it with a sketch larger than the
list: 420 KB in all, against 269. The reader now lists when that is cheaper.

### The list was not the phone's largest upload

With the list gone we counted all that a rejoiner sends to 30 peers: in a test network, with 10,000 authors, 20,000 operations missed
and 50 of its own. Two thirds had been announcements, of the very operations that it was fetching, with every author's key spelt out on every link.
It now says nothing to peers whose feeds it has parked, and reconciles with them afterwards (e26c109).

| KB sent | to reconcile | announcements | all |
| --- | --- | --- | --- |
| lists | 5,884 | 10,985 | 17,043 |
| cuts | 269 | 10,985 | 11,427 |
| cuts, and silence | 297 | 1,470 | 1,940 |

What is left goes to the four bulk sources, which must hear it so that the rejoiner's own writes get out meanwhile. The first
version of the silence lost acknowledgements, since what was left unsaid was then skipped, so the rejoiner now describes its tips once more.

Small networks never need a cut, so `sim chaos --cuts` forces one on every link. It passed 300 seeds, and 200 more with the bulk limits lowered
so that feeds were parked and silenced. Its logs are short, so they do not test a scan that stops early.

## Filling the link

The rejoin still took 12 to 13 s, and we had put that down to CPU. That was wrong: a profile of its first five seconds showed one core
in use, of four. The operations are 31 MB each way, or 5 s of the link. A trace of the steps showed 16,165 requests always outstanding,
and `ss` showed the sender's TCP limited by the application.

With both directions full and 2% lost, a request and its answer each wait behind a queue, and behind the repair of whatever was lost
before them. An exchange took about a second, not 100 ms. An operation needs two, for credit and for its pull, so a window of
32,768 entries could carry about 20,000 a second. And the windows opened by stages of several round trips each, so the first three seconds
brought only 10,000 operations.

| one or two runs each, on a busy machine | seconds | round trips | MB |
| --- | --- | --- | --- |
| 5d72f69 | 13.0, 12.6, 12.9 (three) | 4.5, 3.3, 4.5 | 202, 201, 195 |
| a window of 81,920, pulls of 32,000, and a quick opening (1893fc4) | 10.4 | 5.0 | 219 |
| pulls of 48,000 | 9.5, 9.3 | 4.9, 5.1 | 247, 231 |
| the index scanned 32 blocks a read, the log read in order, a first frame of four operations (91fd148) | 9.4, 8.9 | 3.1, 3.2 | 225, 229 |

- **The window follows the link's quickest answer**, so a near peer costs less memory than before. All feeds together may still hold
  no more entries than they could.
- **Only a member that is the sole source of a backlog, and has delivered something, skips the stages.** A member can always earn its
  windows with operations of its own, so the stages never were what bounded it. `bench hostile` with and without this, side by side
  on two seeds, grew by 35 and 35 MB against 33 and 37, with a p99 of 316 and 366 ms against 293 and 381. A rejoin of 20,000
  on phone links took 37 and 38 s against 40 and 42.
- **Pushing the backlog unasked** would save one of the two exchanges, and the larger window with it. It needs a new message, and
  a way to take it back when a second source appears. Reasoned about, not built.
- **Round trips are now mostly luck.** Without a loss they are about 3. Some two dozen packets have to cross first, so about two runs in five lose one,
  and that costs one to two and a half more. That is why the first frame is small, and why one run can still exceed 5.

On a quiet machine, in turn, 5d72f69 took 12.1, 10.6 and 10.7 s, and c1085e8 from 8.2 to 8.6 in six runs. Their round trips were 5.6, 3.3 and 4.5,
against 2.9, 3.0, 3.0, 2.9, 4.4 and 5.7.

## Resuming, and the peer that serves

A rejoin keeps no state but the log, so after a cut or a crash the next reconciliation starts from the saved tips. A test checks that the
peer then sends exactly as many operations as were lacking. Another checks that live traffic crosses a serving peer within a tick of
its usual time, in simulated time, which leaves out CPU. On real replicas (one run, in memory, on loopback), local writes on a peer serving
150,000 operations kept their median of 0.36 ms, while their p99 rose from 1.7 ms to 27 and the worst from 5 to 50.

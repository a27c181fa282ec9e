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

**The bar of 5 is missed, and this design cannot meet it.** The protocol now takes two round trips, but a cold connection needs about six
to carry the list, and no method above is smaller at that difference. It is worse with many peers, each of which gets a list: 7.5 s apiece
on a phone's uplink, by arithmetic. The way out is to guess. From a sample of a few hundred tips the feeder could estimate where in
its log the reader left off, and announce from a little before that; a sketch afterwards would find the few that were missed. That was only
reasoned about. It breaks the rule that every parent of an entry is an earlier entry or already held, on which blame and rescue rest.

## Resuming, and the peer that serves

A rejoin keeps no state but the log, so after a cut or a crash the next reconciliation starts from the saved tips. A test checks that the
peer then sends exactly as many operations as were lacking. Another checks that live traffic crosses a serving peer within a tick of
its usual time, in simulated time, which leaves out CPU. On real replicas (one run, in memory, on loopback), local writes on a peer serving
150,000 operations kept their median of 0.36 ms, while their p99 rose from 1.7 ms to 27 and the worst from 5 to 50.

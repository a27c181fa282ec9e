# hops-add-up: 50,000 cancelled ancestors take over 30 s to cross more than three hops

**Status:** open.

**How it showed.** Nobody lies. Over five hops in a line the last replica has the write after 46 s.

**Cause.** This is what is left of [cancelled-hops](fixed/cancelled-hops.md). A replica fetches the whole cancelled past before it can judge the descendant, and offers nothing until it has. Each hop takes about nine seconds.

**Fix.** None. A trace of one hop shows 18 MB of full forms taking 7 s on a lossy link of 50 Mbit/s, in seven answers, and 2 s of admitting. Three changes were built, each on top of the last.

| change | five hops |
| --- | --- |
| none | 46 s |
| ancestors are admitted in batches four times as large | 41 s |
| answers grow 32-fold, to 10 MiB | 46 s, since some no longer fit in memory and are fetched twice |
| answers grow 128-fold, to 18 MiB, so that one has nearly all | 35 s |

None was kept. The last has the sender plan 50,000 reads in one step, and lets one link take all the memory for ancestors. Shorter forms might bring these five hops under 30 s, but this test
charges nothing for signatures or validation, and a sixth hop would miss again.

Shorter forms were then tried, by compressing each part of an answer with DEFLATE. The five hops took 31 s in place of 46, with no charge for compressing. That still misses, and would change the wire, so it was not kept.

**Why no fix is possible.** Take two histories. In one the write is valid. In the other a liar offers the first replica the same operations, and withholds the last ancestor. Until that replica has its verdict,
every replica has seen just the same in both. In the second, [the guarantees](../../SECURITY.md#what-it-can-cost) let only the liar's own peer store the ancestors, and an operation can be validated only against a stored past.
So the next replica cannot begin to validate until the first has ended, and likewise at each hop. Each takes at least the processor time for all the ancestors, which is 5 s for 50,000 at 100 µs.
Any cure gives up the bound on how far a liar's operations spread, or makes the write invalid.

**Test.** `TestFiftyThousandCancelledAncestorsCrossFiveHopsInTheEnd` in internal/sync/engine/stated_limits_test.go holds that the write arrives, and that the first reader does not say meanwhile that it has caught up.

**Cost.** None.

**Attempts to break it.** An independent check noted that the argument accounts for five of the nine seconds a hop. Shorter forms could save some of the rest, which would move the limit from three hops to five or six, and not remove it. It stands.

**What is still open.** `TestBugCancelledAncestorsCrossFiveHopsLate` in internal/sync/engine/bug_late_test.go is expected to fail. The five hops take 45.6 simulated seconds. Whatever the argument above, that breaks P8.

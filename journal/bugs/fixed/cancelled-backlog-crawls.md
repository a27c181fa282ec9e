# cancelled-backlog-crawls: a backlog of over 65,000 cancelled operations comes at about 1,000 a second

**Status:** fixed.

**Found by.** An independent check of a large database, as a lead: a hub that followed a dropped group again took 36 and 46 s to get it back, while the group's 90,000 operations were cancelled.

**How it showed.** The same run took 24 and 26 s on a less busy machine, with both processes nearly idle, and 4 MB crossing the link every 4 s. In the simulator, with nobody lying, the times below broke P8.
It takes a reader that knows of a revocation before it fetches what that has cancelled, as one does that gains a group.

| the backlog | before | after |
| --- | --- | --- |
| one chain of 150,000 cancelled operations, and then a live one | 146 s | 25 s |
| 100 such chains, with 100,000 in all | 73 s | 16 s |
| 150,000 operations, of which every eighth is live | 64 s | 5 s |

**Cause.** A key may make a replica check 65,536 operations in vain, and then 1,024 a second. An honest sender ran into that limit in two ways.
- Each unwanted operation was charged when it was set aside, and not refunded when a descendant then brought it in. Only those that were fetched backwards were refunded.
- A sender leaves a large cancelled set off its lists only if it has itself admitted the set as cancelled, since its last start. Otherwise the reader checked every one, dropped all but 8 MiB of them, and was in debt before it began to fetch them backwards.

**Fix.** An operation that is admitted from aside is refunded. A reader whose room aside overflows sends `Unwanted`, and the sender leaves that chain's cancelled operations off the list, until the reader next asks for ancestors.

At first they were left off for the rest of the list. That slowed a chain which goes on among live writes, since each of those then lacked a parent: 20,000 operations followed by 40,000 such took 18 s in place of 6, and with 150,000 over 30 s. The first, on a lossy path, now takes 12 s, and the second, without loss, 11 s.

The sender could have left long cancelled runs out by itself, with no new message. That was not built, because only the reader knows whether it has heard of the revocation.
A newcomer meets those operations before their revocation, takes them as live, and would have been sent the slower way round.

**Test.** The first three in internal/sync/engine/cancelled_test.go are the table's rows, and the fourth has the chain that goes on.

**Cost.** One message, which an earlier build ignores. Fetching backwards is still slower than reading a list, and is still charged for until the ancestors are admitted, so a chain of several hundred thousand takes over 30 s.
Four senders on a lossy path gain nothing: their lists shared the debt, and they fetch side by side, so 90,000 take 30 s where they took 29.
That slowness is part of [hops-add-up](../hops-add-up.md), which is open.

**An independent try at breaking it.** 13 runs with 18 MB of cancelled operations in two chains, and random recuts, writes and broken links during the fetch, three with the released program at one end; no live write was left unsent.

# Liars who take every place

## The problem

A replica that is far behind reads four peers' backlogs at once and parks the other feeds, since each would announce the same
operations. A source lost its place only if it moved fewer than 250 entries a second. We knew that liars who write could keep an honest
feed parked, and had filed that as a nuisance. Working out how to fix it showed that they need not even write: four members who connect first, claim a
long backlog and hand over 300 operations a second keep every place. That is below the peak rate, so the replica would never catch up,
with an honest peer linked the whole time. It breaks the promise of 30 s.

`TestLiarsCannotKeepAnHonestFeedParked` shows it: of 24,576 operations, fewer than half had come after 30 simulated seconds.

The first attacker that I wrote for it was only a slow link, and failed: whole frames arrive in jerks, so it fell below the pace and lost
its place. The second failed too, as the honest feed's first window carried the log past it. It has to stay just ahead of its victim.

## Options

**Only reasoned about:**

- **A higher pace.** A phone's downlink carries about 1,000 operations a second, so any pace that honest sources can keep is below the peak. Once
  they all miss it, nothing is parked, and thirty feeds' announcements cost about as much as the operations.
- **Unpark when the log has grown by the backlog that the feed claimed.** The liars decide how fast it grows.
- **Let a parked feed trickle, and see whether others bring what it announces.** They can bring just that much.

All three try to judge the sources. But a slow liar and a slow downlink look the same until another peer is tried. So we try them: an *audition* unparks a feed for 3 s,
and then the sources that brought least are parked.

**Built.** Simulated seconds to fetch 60,000 operations, with one honest peer that comes last. One run each, as they repeat exactly.

| liars | one at a time, by lot (bc14522) | four at a time, in turn (a4962b6) |
| --- | --- | --- |
| 6, each sending 64 KB/s | 4.6 | 4.9 |
| 12, likewise | **29.1** | 12.8 |
| 24, likewise | not run | 21.1 |
| 12 that skip every hundredth answer | 6.5 | 7.3 |

I chose the lot first so that coming first would buy nothing, but it has a long tail. In turn, the wait is 3 s for every four liars ahead, and
one that reconnects goes to the back.

## What it costs

An empty replica fetched a million operations from ten honest peers over the lossy link, on a busy machine, twice each:

| | seconds | MB on the link | reconciliations |
| --- | --- | --- | --- |
| before | 48.8, 52.3 | 225, 231 | 28, 28 |
| after | 50.5, 56.8 | 220, 229 | 37, 36 |

So it may cost 4 to 9% in time; two runs cannot tell. A join from four peers or fewer parks nothing, and is not affected.

## What is left

- With more than about thirty liars linked ahead of every honest peer, the wait passes 30 s.
- Auditions are spaced by what they cost. With 40,000 authors and liars that write thousands of operations a second, they come tens of seconds apart.
- Before and after, such a join asks for 20 to 34% more operations than it needs. One late answer marks a link as lagging, and all that it owes is then asked of
  others. That is the likely cause; it was not traced.

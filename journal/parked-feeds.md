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

## A crowd

The independent checker then wrote a siege of its own, and beat that: four liars who write, and 22 more who announce the real backlog and answer one
request a second. 40,000 operations had not come after 35 s, in three runs of four. Each change below was tried on that `crowd`, with 100 ms to the honest peers, in two to five runs.

| change | seconds |
| --- | --- |
| A link lags for as long as it owes old answers (022e07a). I thought that the 22 were taking each other's requests over | 21, and over 35 |
| Auditions overlap, and are paid for from spare downlink (f8d035b). The 22 had simply been ahead in the queue | 10.7, 10.9 |
| The limits on asking again, from [a-full-downlink.md](a-full-downlink.md) (807c83c) | over 35 twice; 13 |
| An audition may ask again for 64 at once, and the budget is a sixth and not an eighth (not committed by itself) | 11 to 26 |
| A link that held up a backlog lags for 30 s, less 0.1 s for each answer. A feed that is still waiting for what it announced is not reconciled again (f0f205b) | 4.2 to 6.7 |

The last came from a trace of every link, once a second, which I should have made first. Each audition's reconciliation wiped the liar's debts, so it was preferred again, and
was handed the next thousand requests.

**Why spare downlink.** Trying every parked feed at once would be simplest. But with 40,000 authors a feed spells out over a megabyte of keys, so by my sums 26 feeds would cost a phone
minutes. Spacing by a fixed rate is either too dear for the phone or too slow under attack. What tells the two apart is that a besieged replica has seen its
downlink carry more than it does now. So auditions get what lies between, and otherwise a sixth of what arrives.

## A long siege

That passed, and the final check then failed on larger backlogs: 30.2 s for 202,000 operations against fourteen liars of all kinds, and over 35 s for 393,000 against the crowd. The
honest peers had their places by then. The trace showed them held to 10,000 operations a second by three things that I had built or left:

- Every audition let a liar announce more, until the liars had the whole shared window, and an honest feed only its first 2,048 entries.
- Each liar that had been asked for something counted as sharing the pool.
- With few authors, an audition always found reconciling cheaper. That threw away the feed's requests and its rate, so the best source was parked again and again.

Now half of the window is kept for feeds that bring at least an eighth of what the best does, only those count for what they have been asked, and reconciling must save more than
it costs in delay (d6dcb6e). The same took 9.2 s, and 15.5 s for 404,000, in one run each.

## Sitting in the pool

While there I asked what else a liar can take and keep. It can earn the whole shared pool, and fill it behind one operation that it only promises. Every other link then has
512 KB. In the tests' network 60,000 honest operations took 14 s, where they take 0.7; operations with hundreds of parents would be several times slower still.
A link now loses that room if what it holds would take over 4 s to admit, for 3 s running, while another's pass eight times as fast (c7a61e7). The same took 4.2 s, and 7.6 with four such liars.
Sparing the others without evicting anyone was only reasoned about: liars could take turns until the pool was at its hard limit.

## What it costs

`bench history --history 300000 --link field --peers 10`, three runs each on an idle machine: 15.2, 17.4 and 18.8 s at 3984a1f, and 15.9, 16.7 and 18.4 at 63e9732. That is
no difference. A million operations on a busy machine took 50 s before and 51 to 53 after, with 74 reconciliations where there were 28. A join from one or two peers parks nothing.

## What is left

- The wait grows with the number of liars ahead in the queue. Twenty-four that each deliver 64 KB/s cost 17 simulated seconds.
- Liars who keep the downlink busy leave auditions only their sixth. With 40,000 authors an audition is about ten times dearer than in these tests, and that was not tried.
- A liar that is fast just while an honest feed has its audition keeps its place. Nothing here plays one.

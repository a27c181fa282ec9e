# A hub that was starved

## The problem

[A hub that comes back](a-hub-comes-back.md) defers its phones. One that fell behind with its links up did not, and [stayed behind](bugs/fixed/hub-stays-behind.md).
The trial has three hubs of one core each, with 2,015 light phones, at 2,000 writes a second on the field's link. One hub gets a tenth of its time for 45 s.

## The rule

While a hub trails most of the hubs to which it is linked, it defers its followers. A hub is trailed from a claim of 8,192 entries until that is under 1,024.
Claims count only while the hub sees for itself that it has no time: it is saturated, or the hubs bring over 3,000 operations a second. The rule adds no constant and no timer.

| option | outcome |
| --- | --- |
| Defer on the claims alone | An outside trial was level in 20 s. Liars could defer the phones for ever |
| Give each new lead its own 20 s | Not built. A liar can end and renew its claim at will, and the 20 s would pass during the starvation |
| Defer while the hubs bring 150 a second | Not built. A liar can write that much |
| Serve the phones for a few seconds in every twenty | Not built. Each turn opens 2,000 lists afresh |
| **Defer while the hub is saturated** | A liar must fill the hub's processor to keep the phones out |

## What the deferral did not mend

These are single runs on a crowded machine, each with the changes of the rows above it.

| change | what the run showed |
| --- | --- |
| The deferral, and a missing operation counted once | No link was closed, but the hub took 86 s. Steps took 1 to 2 s. A quarter of the time went on listing the phones' debts for the floor, and a quarter on the collector. Admitting had 3.5% |
| A deferred phone owes only its latest name | Ten steps a second, and admitting had 30%. But the hub was not level after 60 s: **the other hubs left its pulls unanswered for up to 33 s.** Their own phones wanted backlog too, and the hub waited in line with 2,000 of those |
| A hub's backlog has a window of its own | The table below |

The second row probably explains why the other hubs had served only 1,000 records in 32 s when the bug was first profiled, which had been put down to closed links.

## The result

On 10 quiet cores, beside a run of the surge on 22 others. The new build is b0b9117f with the first few commits after it and these changes, before a rebase. Three runs each, in turn.

| | b0b9117f | new |
| --- | --- | --- |
| from the last write until the starved hub shows all, s (bar 30) | 82; 91; 84 | 15; 19; about 17 |
| the same for the other two hubs | 6; 8; 9 | 11; 10; not read |
| its most memory, MB (bar 500) | 1,040; 989; 1,008 | **707; 792; 778** |
| links that it closed | over 1,000 | 0 |

In the third run the trial counted the writes before the last three had been made, and so waited for a total that was too low. The 17 s is read from its reports, which come every 5 s.
The other hubs' times include a wait of the trial's own, of 6 s and more, and the phones' process is short of time. Whether the hub's window costs them their 2 to 5 s more was not traced.

## Wrong guesses

- **That the backlog would come from the other hubs.** A deferred phone keeps its credit, and so goes on pushing its own writes. In one trace those were nine tenths of the backlog, and the hubs filled the gaps. That is also why [the memory is over its bar](bugs/starved-hub-holds-pushes.md).
- **That the whole fault was at the hub that was behind.** A third of it was at the senders.

# Running all 40,000

## The problem

The brief's network has never run. At most 256 machines of 8 cores can be had. With 36 of those for the 400 hubs, each of the others holds 180 members.
The [attempt with 20,000](groups-under-load.md) had 100 processes a machine, and its hubs starved.

## Questions for a few machines

One machine cannot rehearse this. Its 190 replicas make all 2,000 writes a second between them, where one machine among 220 makes nine, and local writes were then a third of a quiet member's time.
Nor does one machine have the tunnels between machines, which took a quarter of the processors in the earlier runs.

1. On 8 machines of 180 members and 3 of hubs: how long does setting up take, what is left idle, and where does the rest go?
2. On the same: which settings of the product, and which of the scheduler, make a member cheaper? Each holds for 20 s of one run.
3. On 30 machines of members and 5 of hubs, which is the least at which a hub has its hundred members and the largest group a thousand: do the hubs keep up, and what do longer paths add?

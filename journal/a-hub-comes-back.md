# A hub comes back

## The problem

In the whole network a tenth of the hubs lose power for 80 s, and must then fetch 160,000 operations within 30 s. A new replica does that in about four.
In a rehearsal at 369cd44b, with 3,900 real processes, the revived hub needed 33 s for 102,000.

Counters in `hubs --phones 600 --kill --revive --seconds 90`, on a crowded machine, showed why. The hub had missed 120,000 operations, and had not caught up after 37 s.
**Until its phones hung up, they had brought 99% of what it had fetched.** They are linked before the first list of another hub is open, and each is the first to list its own group.
So up to 56,000 operations waited in the pool for their parents. The phones listed 4 million entries, the hub listed 2 million back, and each step admitted about 600 operations before it looked at 512 links.

## The decision

Until a hub that has come back has caught up with half of the hubs to which it is linked, it defers its followers (`engine/deferral.go`), for 20 s at most.

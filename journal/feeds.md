# One mechanism for syncing: a feed of the log

## The problem

Sync has four jobs: finding what a peer lacks, moving a backlog, spreading live writes, and acknowledging.
At peak an operation names one or two hundred parents, so its full form is 3 to 7 KB, against a budget of 400
bytes with duplicates and headers. A separate mechanism for each job would mean four sets of buffers for a liar
to fill, and hand-overs between them to get wrong.

## What was chosen

Each side of a link lists its log for the other, in log order, at about two bytes an entry (98be822). The rest
follows from that list:

- A parent is a distance back in the list. Rice-coded, it costs 0.57 bytes instead of 32.
- An entry is an acknowledgement, since only fsynced operations are listed.
- Any entry can be pulled by its number. That is the repair for a lost push, and also how a rejoiner draws from
  several peers: each lists its own log, and is asked for what no other has been asked for.
- The first unsettled entry of a feed has no missing parents, if the peer is honest. So one place decides that
  waiting is pointless, and every slow path (full forms, rescues, blame) starts there.

The price is that every link carries an entry for every operation: about 35 bytes an operation with 16 peers.

## Options that were only reasoned about

- **Splitting a backlog among peers by author.** Two peers can hold the two sides of a partition in opposite
  orders. Each stream then waits for parents that the other sends last, which deadlocks with bounded buffers.
- **Splitting it by depth.** Deadlock-free, but the server must sort millions of operations by depth.
- **Version vectors as summaries.** A fork makes `(author, seq)` ambiguous, and a false acknowledgement follows:
  a restored phone's new operation 5 would pass for the old one. Each batch of entries therefore carries a salted
  sum of their ids, and only a matching sum acknowledges.
- **Relaying before verifying.** It would stop one late parent from holding up a relay. But a relay that passes
  on bad operations cannot be told from a liar, so nobody could be blamed for anything.

## What went wrong

- **Blame.** A compact operation that fails its signature looks like a lie, and is also what an honest peer sends
  across a fork that it has not heard of. It now costs the sender only its place in the shared batch. The full
  form that is fetched next shows whether the bytes or the names were wrong.
- **One copy for each name.** The first sketch of the design kept one body for each `(author, seq)`. A liar could
  then squat on a name with a body whose parent never comes. Each link's copy is kept apart.
- **Pulling more than the pool holds.** A joiner asked six peers for 1,024 operations each before it had earned
  room for them, and fetched 13% twice. Requests are now limited by the link's share of the pool.
- **"I have written since, so I have vouched."** Not after a restore: a device's own old operations come back
  late in its log and descend from nothing that it admitted meanwhile. Seed 83 of the simulator's first 200 never
  converged because of it (f75083b).
- **Names by distance reached back only 4,096 entries,** two seconds at peak. When a thousand replicas fell
  further behind than that, parents were named in full, each was charged 200 bytes of the pool, and the pool
  overflowed: 15,000 operations dropped on the average replica in eight seconds. Being late made everything cost
  more. The reach is now 12,288, and only parents that are really missing are charged (5ce7765).

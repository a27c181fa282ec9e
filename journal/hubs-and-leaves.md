# Hubs, and phones that nobody can call

## The problem

Every earlier run gave each phone an open port. With real processes behind a carrier's NAT (a network namespace each, and `masquerade fully-random`), caf34bae collapsed:

| run | at caf34bae | cause |
| --- | --- | --- |
| 110 idle phones, 2 hubs | 58 KB/s a phone, 37% of a hub's core | yamux ends a whole connection when an incoming stream gets no memory, so a busy relay cut all of a member's circuits, and everyone redialled |
| 200 phones, 2 hubs, 30 writes a second | p99 21 to 47 s; 12 phones lacked writes 30 s after the last | a hub had 150 slots, and did not prefer a phone with no link |
| 200 joins with one ticket | 53 to 136 failed | each newcomer's promised slot was taken from the last newcomer, and `join` could not follow a referral |
| 60 joins, with an fsync of 100 ms | 50 to 58 failed | each join wrote the book of tickets twice, in turn, within the handshake's 10 s |

## What was tried before building

Trials on caf34bae, one short run each, on a shared machine, with 2 hubs:

| change | phones | writes/s | p99, s | a hub's cores | an idle phone, MB/day |
| --- | --- | --- | --- | --- | --- |
| none | 200 | 34 | 21.4 | 0.81 | 1,159 |
| 2,048 slots | 200 | 32 | 1.65 | 0.67 | 1,112 |
| and no circuits | 200 | 32 | 0.15 | 0.05 | 13 |
| and slower beats and searches of the local network | 1,900 | 150 | 0.20 | 0.91 | 1.9 |

More slots alone leave the churn. A pool of 2 GiB for the relay's windows ends the churn too, but gives up the bound on memory. A circuit between two phones only carries a second copy through the hub that has already sent the first, so the circuits went.

## The decisions

**A full relay refuses one circuit.** The account never refuses a stream's first window. A wrapper resets a new stream that overdraws the account, and the relay refuses a circuit earlier still, so that a reservation can always be renewed.
A fixed count of streams for each connection was the other option. It is simpler, but 128 puppets could then hold 512 MB, and a stranger that became a member would have kept a stranger's count.
The price is four streams a connection that may wait to be accepted or reset, which is 1 MiB beyond the old bound.

**Who cannot be called.** The trial believed one peer's word on the device's address. A liar can abuse that, and it misses firewalls. Now each hub is asked to call back, and the device sees the call itself, so a hub can lie only by not calling.
The last three hubs vote. Going only by the present links would flap: a device that is callable drops to two hubs, of which one liar makes a tie. A translated address counts as a failed call until a call comes, which saves most phones the 5 s.

**Without a hub, a phone is no leaf.** It goes back to outsiders and relays, so a group with one open port and no hub works as before.
A wrong first version counted a call to a hub as a link from the moment of the handshake. Each try at a full hub would have ended the phone's circuits.

**Signed addresses travel as cards, not in the root.** The root is the stronger place: a liar that shows a phone its own grant must show all that came before. But that needs a new kind of operation, an address that changes would grow the root for ever, and a hub that may not write could not publish.
With cards, one honest peer, once, is enough, and the inviter is usually that peer. **A device that has only ever met liars is still cut off.** The root tells it that there are more hubs, and not where they are.

**Places by a secret, across families.** Choosing by the group's name would send the largest group's 7,532 phones to the same few hubs, and a liar can grind a key to fit a name. Each place's name follows from the private key and the time, so no state is kept, a restart returns to the same hubs, and one place changes every 15 minutes.
Counting hubs by their granter was not enough, since a steward can make leads that make more hubs. So a family goes up to the founders' grant. That also made a role that cannot grant unnecessary.
A family with a failing hub counts half a place more, or a thief's thousand dead hubs would keep one place busy for good.
At first a phone that had lost a hub tried that hub again each time that it came due, and took 20 s to try another. Now a phone that is short of hubs tries the failing ones last.

**What closed [lying-hubs-cut-off-groups](bugs/fixed/lying-hubs-cut-off-groups.md).** In the model, with 30% liars and ten networks of 1,200, each row adding to the last:

| change | cut off in groups of 4 to 15 | of 16 to 63 |
| --- | --- | --- |
| none | 24% | 20% |
| cards, and places by a secret | 20% | 20% |
| a device goes on asking, ever more seldom, though its places are full | 15% | 16% |
| and every 4 s, for two minutes, while it has cards for no more than half of the root's hubs | 4.0% | 4.6% |

The wrong guess was that cards alone would do. Most who were cut off had heard of one lying hub, and of no honest one. Asking every 4 s for ever would cost every phone megabytes a day, and many `*` keys never have a card.

**A full hub goes by a claim that it cannot check.** So a member displaces its own group's links first, and a group wins at most an equal share from the others. A thief whose puppets have filled a hub, and all claim to have no other, still keeps out the phones that have one.

**Sets of links.** The trial widened every set to 2,048 bits, which costs each phone megabytes. A set now holds 192 in place, and points at a shared copy of the rest. Each change to the rest allocates 376 bytes, which will show in a hub's profile at peak.

**A roomful.** A newcomer never displaces one that is still fetching. It gets the inviter's cards and peers, and `join` now runs with discovery. A first version still failed 4 of 200 joins: the hub was a minute behind the inviter, and so refused the newcomer, which had a link and therefore left the inviter alone for five minutes.
Now only a link that is of use counts. Why the hub fell so far behind was not found. The machine was loaded tenfold, and the suspect is the inviter's one upload slot, which the hub shares with ten newcomers.
Claims on a ticket share their writes, and a caller that has made its request waits outside the lobby for up to two minutes. Each grant still takes a save of its own.

**A restored device must hear from each of its old peers.** With three links, discovery would never have led there, so such a device now dials those peers whatever their kind.
A restored hub, one of six, still waited without end for four phones that had moved to other hubs, since it cannot call them. So its card now summons them. A hub that has had more peers than it can list waits for every member, as before.
Any other restored device cannot reach a fellow behind NAT, which reserves no relay. That wait ends when the fellow next calls, or with `--accept-old-disk`.
An ordinary restart took the whole 4.5 s, waiting for a hub that the phone had left minutes before. A start now dials the peers that it waits for.

## Afterwards

The same runs, once each, on 32 cores that other work loaded five to ten times over:

| run | result |
| --- | --- |
| 110 idle phones, 2 hubs | 0.1 KB/s a phone, which is 12 MB a day, and 0.2% of a hub's core |
| 200 phones, 2 hubs, 30 writes a second | p99 0.18 s, and 0.05 cores a hub |
| 60 phones, 5 hubs, of which one loses power | the worst delay was 0.37 s, and the third links were back within 20 s |
| 200 joins with one ticket | none failed; the median took 38 s, and the slowest 68 |
| a hub of six is restored from a copy | it answers after 60 s |
| 60 joins, with an fsync of 100 ms | none failed; the slowest took 15 s |
| 3,080 bare sync engines in 20 groups call one hub, and fetch the root | the hub took 3,072, in 430 MB, and raised `no_room`. It got a third of a core, so that took two minutes, with many calls timed out, and not all had fetched when the run ended. Admitting a call looks at every link, which was a sixth of its profile |
| `field --schema groups --nodes 40 --rate 100 --seconds 45 --unreachable 100 --hubs 5 --lying-hubs 1 --dying-hubs 1 --hub-links 24 --discovery --history 20000 --seed 1` | `ok`, with a p99 of 430 ms, a worst delay of 776 ms, and nobody without a hub |

Whether one withholding hub of three delays anything is not settled. With 20 replicas at 200 writes a second, the p99 was 589, 870, 1,273 and 3,445 ms without the liar, and 580, 803, 1,660, 5,404 and 6,032 with it.
All were `ok`, but the machine was never idle, and in the slow runs that recorded it a local commit alone took 0.6 to 2.7 s.

## Not built

One copy for each phone, the hub's own bottlenecks, slower beats, replacing a late hub and a bound on all links' memory came later: see [a-hub-at-peak.md](a-hub-at-peak.md).

- Punching holes between leaves, and leaves in a database without groups, where every member with an open port is a relay as before.

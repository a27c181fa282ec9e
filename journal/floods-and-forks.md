# Floods and forks

## The problem

A member with a stolen key can sign 50,000 conflicting operations, and anyone at all can open a link and send
rubbish. The obvious defence, a quota that refuses, collides with one rule that everything else rests on. Every honest
write descends from all that its author had, so **whatever one honest replica has admitted must reach every other**.
If a second replica refuses an ancestor for good, it refuses that honest author's work for good too.

## The design

These were chosen by argument, before anything was measured. The alternatives named here were not built.

- **A refusal is a local delay.** It is never stored, never a verdict, and never charged to the peer that relayed the
  operation. An operation without standing gets in as the ancestor of one that has it.
- **A voucher pays for new branches**, from a bucket for each pair of voucher and forker: 32, then 2 a second. When the
  price is above the burst, the bucket goes on filling for the waiting voucher. An honest replica that was tricked into
  carrying many branches is then slow, and never cut off.
- **A group with a third key in it is free.** An honest replica that took a colluder's word sends branches, the
  colluder's operation and its own. A second colluder sends exactly the same.
- **Merges are written only when a peer asks** (`Vouch`). A timer would have every replica write them for nothing.
- **A rescue keeps only the ids at the end of each segment**, and fetches the segment again on the way back up. Spooling
  to disk would halve the bytes, and add a file that a liar fills and a crash must clean up.

Then we wrote liars that speak the real protocol (internal/liar), and read the code as an attacker would.

## What the attacks broke

Each of these has a test in internal/gossip, most in attack_test.go. Those above the last three rows were run against the
commit before 5f36500, and failed there.

| attack | what happened | the fix |
| --- | --- | --- |
| Colluders start a rescue, answer with the branches, and never send what covers them | **Broke the first rule.** The victim admitted 500 bare branches. Its next write named them, looked like a colluder's, and had not reached its neighbour after 30 s | A rescue holds a forker's own operations in memory until another key's operation covers them |
| A thief's 10,000 puppets write on one side of a partition, and the thief is revoked on the other | **Broke the first rule.** The reader closed the honest link for naming too many unknown keys, before the voucher came | Too many strangers now stops a feed's credit, and the feeder sends its voucher ahead |
| A stranger advertises routes to made-up keys | The victim passed on 4,074 of them, and its honest peer dropped it | Routes are passed on only for members |
| An operation that an honest key signed in *another* database | Taken as proof of a fork. The victim passed the proof on, and was expelled for it | Evidence must be of this database |
| A founders' operation with its co-signatures stripped | It had no standing, so the true copy was passed over too, until a merge vouched for it | Such a copy is charged to its sender and dropped |
| Operations of 1 MiB | Each counted as one, so one grant's burst was 250 GB | One for each 512 bytes |
| Announcing our own log back to us; naming 1,024 old parents in 2 bytes each; listing old tips; a million one-byte messages | A read from disk, or an allocation, for every few bytes, without limit | A bucket for each |
| A chain of 25,000 cancelled operations over two hops | 22 s. The rescues took 8, and then the honest feed sat out its debt for entries that had since been vouched for | The debt is forgiven as operations are carried in |
| One voucher at the head of every feed | Every peer was asked for the same ancestors | The others wait 1.5 s for the first |
| A megabyte of NULLs | Decodes to 48 bytes a column, where the pool counted twice the encoding | `op.Skim` checks everything and keeps no such body until validation |

The first row began as a puzzle in `equivocate --colluders 10` on 15 replicas, where honest p99 climbed from 0.36 s
to 11.5 s. After 5f36500 the same run gave 0.42 s. My first guess was the 10 s that a refused rescue waited before giving
up. That was fixed in the same commit, so I cannot say how the gain divides. The test that I wrote for that guess passed
on the old code too.

## Hostile peers: refusing is too late

The first `hostile` run missed both bars by far, and no buffer was to blame for the delay. The victim received
122 MB in 20 s, which is all that its 50 Mbit/s downlink carries. Honest packets queued behind rubbish that it was
refusing correctly. The only cure is not to read it.

So a link is now read as fast as it *earns*: four bytes for each byte of an operation admitted from it. All links share
1 MiB/s for the rest, which in quiet times lets a large operation through at once. A fixed rate for each link, and a
fine for wasted bytes, were considered and not built. The first would hold a 1 MiB operation up at every hop. The second
needs a rule for what is waste, and honest peers send duplicates and cancelled chains.

| step | attack | p99, calm → attacked (ms) | memory growth (MB) |
| --- | --- | --- | --- |
| 96db045, no meter | 20 s | 276 → 1,547 | 213 |
| 9190a15, meter and skimming | 20 s | 343 → 780 | 69 |
| the receive window narrowed once the shared allowance is half gone | 60 s | 315 → 447 | 64 |
| narrowed only when a link has to wait (b74a05a) | 60 s | 381 → 648 | 74 |
| less garbage, and room for it in proportion (two runs) | 60 s | 351 → 828, 280 → 557 | 44, 49 |
| smaller bursts (three runs) | 60 s | 688 → 419, 832 → 541, 648 → 461 | 45, 42, 40 |

These are single runs on a machine that was busy with other work, so small differences mean nothing. In the last row
something else disturbed the calm stretch: undisturbed it is about 280 ms, and the attacked figures are within twice that too.
Three more runs of that build, while a 100-replica run starved the machine, gave 3.6 to 5.9 s and 64 to 76 MB, with the
bystanders as slow.

- **Reading slowly was not enough.** Five peers got 35 MB in where the meter allowed about 17, because Linux had grown
  their receive windows to megabytes. Clamping the window of a link that waits brought that to 17 MB. Other systems, and
  QUIC, keep their own windows.
- **Clamping early cost a rejoin dearly**: 30 s against 16 s without the meter. A list of tips used half the allowance,
  and the window closed. Our explanation, not confirmed, is that the sender's BBR took that for the path's speed. Now a
  window closes only when its link must wait, and a member's first list is free. Side by side, two runs each, rejoins
  took 20.3 and 20.6 s with the meter and 18.6 and 21.8 s without. With the final, smaller bursts, on a starved machine: 72 and
  33 s with, 80 and 23 s without; and with 30,000 operations missing, six runs each, 6.0 to 9.5 s with and 5.8 to 9.0 s without.
- **The last 30 MB were garbage, not buffers.** The attack kept about 22 MB alive, and made garbage just fast enough for
  package thrift to grant the room meant for a bulk join.
- **What is left of the tail is the first three seconds**, while thirty windows open at once.

## What a forker gets in

[docs/protocol.md](../docs/protocol.md#what-a-forker-gets-in) has the table. Alone, on 100 replicas: 38, 50 and 67 branches
from 30 links, and 136 and 176 from 100. Ten colluders who name branches get about a thousand in 30 s. Two who hide one behind the
other get as many as they can send.

The delay is the weak point. With the forker alone, honest p99 went from 525 to 604 ms in one run and from 525 to 820 in
another, either side of the bar of 1.5 times; from 100 links it doubled. Other work shared the machine in all three, and
swamped the last two, whose calm p99 was over 2 s.

## Why two colluders are not bounded

Suppose that every replica took at most *n* branches from a group with two vouching keys. Thirty replicas each take a
different *n*, and one honest replica then vouches for all it holds. That group has three vouching keys, so three must be
allowed far more, and colluders need only add a key. The allowance has to grow at each level by as much as an honest
replica can gather, and if it refills, a long enough partition lets an honest replica gather any amount. A limit on each
link fails in the same way: thirty edges feed one honest link. Neither was built. The bound is therefore the speed of
links and of verifying, and the remedy is to revoke the colluders, whose signatures are on the evidence.

## What remains

- A forker's trickle is one branch a minute at a replica, and that replica's vouching refills at two a second. So a
  replica that is *alone* with a forker for a long time is held up afterwards by about 1/120 of that time, less 16 s. With
  a rescue that fills 24 MiB the trickle is one a second. Any second honest writer in the partition ends this. Reasoned, not measured.
- A member can do what a joiner does: read the whole log twice at full speed, and list old tips. Each such list is looked up
  in one step, so local writes wait for it.
- While attackers use up the shared allowance, a link that has earned nothing gets its part of it and no more, so a large
  operation on a quiet link is slow. A long rescue's way down is read at 3 MiB/s at most.
- A flood of packets that are never read, or of connections, is beyond any of this.

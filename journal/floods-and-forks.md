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

docs/protocol.md at b2573d9 has the table. Alone, on 100 replicas: 38, 50 and 67 branches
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

### Charging whoever names the branches

The next idea was to charge each key in a group for the branches that it names as parents, however many keys it hides behind.
It was built (4d83604) and removed (575fbeb).

| | free with a third key | charging the namer |
| --- | --- | --- |
| `sim collusion --nodes 30 --links 10 --length 15s`, hidden: branches stored | 50,000 | 34 |
| the same, direct: stored, and convergence | 386, 0.6 s | 386, 2.7 s |
| one colluder that forks, and gives 32 branches to each of 8 replicas: until honest writes converge | 2.0 s | **111 s** |

It wins the benchmark, and gives a single colluder a way to stop honest writes: each replica has spent the colluder's allowance
on its own hand, and so refuses its neighbours'. The last row is now a test. A flood that gets in costs time in proportion to its
size, and this costs minutes for 256 branches.

An allowance that never refills, and is counted along the colluder's own chain so that all replicas agree, would not have that
fault. It was not built, because the colluder only has to fork, and a third key carries in the forks. In general, a rule that keeps
the first law lets what gets in double with each key. docs/protocol.md at b2573d9
has the argument. I also reasoned about putting floods that several peers announce first, and about a larger allowance for each
further key. Ten keys can announce on ten links, and can stack ten deep.

### Making the flood cheap instead

`sim collusion --op-cost` makes replicas slow, so that overload can be studied from a seed. My guess was that overload made the
protocol thrash. It mostly did not: on 50 replicas at 600 µs an operation, each operation was verified 1.13 times, and replicas
were busy to the end. A hundred replicas on one machine simply have five million signatures to check.

One thing did thrash. A feed remembered 64 entries that it had passed over, and started again if there were more. A hand is 1,022, so every
link reconciled every 20 s, over tens of thousands of tips. With 4,096 remembered (9a8fc68), that run went from 43 reconciliations a replica
to 17, from 835 bytes an operation to 692, and from 18.3 s to 17.1 s. Searching the log for each id that each peer announced was a tenth of
a real replica's time, and an id that is missing is now searched for once (705c89a).

On a quiet machine at f1d4d7a, all 50,000 branches got in and 100 replicas converged in 2.0, 5.1 and 5.9 s, against 26 and 27 s before. Every
operation had been made cheaper in between, and the older runs' conditions were not repeated, so little of that can be credited to these two changes.

## A device restored many times

Seed 918 had an honest device with eight branches after three restores, which had lost its standing for good. There were two faults.

**It forked again and again.** It continued its longest branch, and its old chain overtook the new one as it arrived. In a test,
one restore made 6 branches. The log now marks what was written in it (0ba79bc), and a device keeps to that branch. With that alone added to 00a4063,
seed 918 converged in 0.7 s. Remembering this
in memory would fail at a restart during the catch-up, and claimed times are no guide on a phone whose clock was reset.

**Branches were counted for life.** The first design was to count only those that the key had not merged. It was not built as such. An
ancestry query is dear, and naming every tip in every write costs 32 bytes a restore for ever. And merging is free to a forker, so
it buys no safety. What was built (a837488) asks for the merge only when a branch is *opened*, and lets the latest four go on freely.

Working that out showed a hole in the old rule. A forker could give each replica a different successor to each of its tips. None saw a
fork, so only the trickle of operations applied, and not that of branches. Hence the cap of 128, beyond which each new branch empties
that trickle at every replica.

| | before | after |
| --- | --- | --- |
| a device restored again and again, writing while it catches up | no convergence in 30 s | 127 restores, each within 10 s, and one branch each |
| `sim chaos`, seeds 1 to 100, with a quarter of the runs restoring one device about once a second | 5 did not converge | all did |
| a forker that poses as restored to 5 replicas: branches after 20 rounds, and after 40 | 820, 1,465 | 131, 131 |

Seeds 1 to 2,000 passed at 703a0d2, the slowest in 25.3 s, and 2,001 to 3,800 at f1d4d7a. Of the four slowest in the second set, three had
phones' uplinks full throughout, and one was carrying a heavy cancelled chain from hop to hop.

That fault was at first part of a quarter of all runs, which changed what those seeds had tested, and the figures above are for that mix. It is now
`sim chaos --restores`, and the plain seeds are as they were.

A forker that poses well does get its first 128 sooner than one a minute. That is the price of converging within 30 s after any restore:
the two send the same bytes. One more fix came from the test: the 50th restore took 19 s, since the device charged its neighbour for bringing its
own branches back (703a0d2).

## A chain taken one operation a step

In seed 7222 at c1085e8, every log went on growing by 20 operations a second or fewer, with idle links, and three more seeds came close to failing. It looked like
a quota, and was not: the key had three branches. A feeder had announced a chain by name, then learnt of the fork, and so named each parent by
id. The reader learnt an id only when a batch was done, so each batch held one link of the chain. It now takes the id on trust if the
operation before is in the batch. A chain of 400 had taken 19 s, and the four seeds now converge in 1.8 to 13 s.

## What remains

- A key with more than 128 branches is slow for good, however it came by them.
- If just one other key has ever written, a newcomer takes an often restored key's branches at 2 a second beyond the first 36, so up to 46 s.
  Reasoned, not measured.
- A forker's trickle is one branch a minute at a replica, and that replica's vouching refills at two a second. So a
  replica that is *alone* with a forker for a long time is held up afterwards by about 1/120 of that time, less 16 s. With
  a rescue that fills 24 MiB the trickle is one a second. Any second honest writer in the partition ends this. Reasoned, not measured.
- A member can do what a joiner does: read the whole log twice at full speed, and list old tips. Each such list is looked up
  in one step, so local writes wait for it.
- While attackers use up the shared allowance, a link that has earned nothing gets its part of it and no more, so a large
  operation on a quiet link is slow. A long rescue's way down is read at 3 MiB/s at most.
- A flood of packets that are never read, or of connections, is beyond any of this.

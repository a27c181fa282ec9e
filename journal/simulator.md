# The simulator, and whether our checks can fail

The worst bugs in a sync protocol need a crash, a partition and a liar at the same moment. Real
processes reach such moments rarely, and never twice. So validation and the protocol do no I/O, and
`internal/sim` runs that same code on a clock, network and disk that all follow from one seed.

    go run ./cmd/tidewatch-lab sim chaos --seeds 1000    # about a second of CPU a seed
    .ci/plant                                            # every planted bug below

## The second version

The first simulator was kinder than the field. Its links had no congestion window and no socket buffer, a step took 2 ms
whatever it did, it had a few dozen members, and it never reached a large backlog. On slow uplinks it swapped its heaviest attack
for a light one, or stopped the clock while that attack's bytes were sent. The sync package had a second network of its own.

Now there is one network, `internal/testing/simnet` (293f067), with windows, buffers, shared lines and processors that
can be busy. The heavy attack runs everywhere and the clock never stops. Where a line is a phone's, or CUBIC makes a lossy
path narrow, the bound is 30 s and the time to send the heavy operations twice to each peer of the best-connected replica.

**The second baseline: the route flood** (`go test ./internal/testing/sim -run RouteFlood -routes` at 9424a02). A phone has 20 peers. A liar,
linked to just one of those, claims routes to 40,000 members who are offline. Over six minutes:

| | no liar | liar |
|---|---|---|
| the phone sends | 6.7 MB | 33.7 MB |
| the 21 replicas' memory grows by | 8 MB | 151 MB |
| the phone's slowest write reaches everyone in | 0.4 s | 106 s |

The protocol that replaced that one has no routes. The rest of this entry is of the first version.

## Design

One goroutine pops events from a heap. A seed chooses 2 to 300 replicas, their links (up to 180 ms one way,
5% loss, uplinks of 0.75, 10 or 50 Mbit/s), their clocks (up to a year out), and 5 to 25 s of writes,
revocations, faults and attacks. Then the network heals, the liars stay, and the honest replicas have 30 s
to hold the same operations.

- **Faults:** power loss, a kill, either of those at a disk call within a step, power loss just after a
  start, pauses, partitions (one-way too), cut links, failed writes, full disks, old and empty disks.
- **Liars:** relays that withhold, delay, corrupt or boast; stolen keys that fork, collude, flood, or write
  three times a link's pool quota; forgers that get a badly signed copy of an honest write in first, or
  offer an operation that breaks one of six rules, with a colluder to vouch for it.
- **Checked as things happen:** whatever is shown is well signed, valid by `internal/model`, and follows its
  parents; equal sets give equal verdicts and hashes; acknowledgements are true; a restart loses nothing that
  was shown; no honest peer is blamed; no save fails on a sound disk.

It leaves out `internal/node` (the loop is restated in a few lines), the API, SQL, libp2p and peer discovery.
A step takes 2 ms whatever it does, so attacks on CPU and memory are left to `bench hostile`. Only two
replicas keep tables. Links behave as TCP does under loss, but have no congestion control, and an uplink is
one queue. Decay of the log is left to its own tests and the checker.

## Bugs that it has found

Its first 200 seeds found that a restored device took its own refetched old operations for having vouched
(fixed in f75083b).

**Four seeds did not converge in time.** Of seeds 1 to 1,300 at 526b5ad, none broke a promise about what is
shown or saved, and 885, 1043, 1079 and 1262 missed the 30 s. Run on, each recovers. In each, one honest
replica has 11 to 20 links, mostly to liars, and is the only honest source of what the others lack.

| Seed | Uplink | Converged after | What was seen |
|---|---|---|---|
| 1043 | 10 Mbit/s | 41.5 s | 20 readers each pull the same chains of 1.5 MB, and the honest reader gets about a twentieth of the uplink |
| 1079 | 0.75 Mbit/s | 33.4 s | 16 readers, 1,361 operations of a forked key, then a rescue |
| 1262 | 0.75 Mbit/s | 32.5 s | 1,193 operations of a revoked and forked key |
| 885 | 0.75 Mbit/s | 32.2 s | a branch of a revoked key, admitted at 14.3 s, was vouched for only at 44.5 s |

In the first three, every operation reached all honest replicas within 30 s of the healing or of its reaching the
first of them, whichever was later: liars were still handing over new ones, so arguably writes had not stopped.
Seed 885 fails even by that measure. The check has not been relaxed. Serving a few readers in full before the rest
might cure 1043; that was only reasoned about.

### The cause was a queue

We suspected the timers for vouching. A trace of every message showed instead that the source's uplink had 8 to 14 s
of data waiting in all four, since each link could queue 512 KiB however slowly it drained. Every pull, plea and request
for ancestors cost that long, and a vouched branch needs several in a row.

Since 00a4063, a link whose queue stands for a second may hold only about what left it in that second, down to 4 KiB,
and a quarter of that if its peer has forked or is no member (`gossip/drain.go`). Announcements and ancestors are cut to
match. A reconciliation also waits for a rescue, whose work it used to throw away. On field links, 100 replicas
at 100 and at 2,000 writes a second give the same figures to the last digit, before and after.

These are the 298 seeds of the first 2,300 that have slow uplinks, attacks and at most eight core replicas. The variants were not committed.

| Variant | Over 30 s | Slowest | What it showed |
|---|---|---|---|
| Before | 6 | 37.6 s | |
| Limit operations only | 2 | 43.8 s | long announcements and ancestors crowded out the honest reader |
| Limit those too, down to 16, 8, **4**, 2 and 1 KiB | 5, 4, **2**, 4, 3 | 44.7, 38.4, **37.0**, 33.8, 32.0 s | a rescue was thrown away near its end |
| 4 KiB, and rescues finish | 2 | 43.5 s | an equal share is too little among eleven liars |
| And less for forked peers | 1 | 31.4 s | chosen |

Any change deals each seed a different run, so a cured seed proves little, nor do differences of one or two. The evidence is 635
such seeds from 2,301 to 7,300, which played no part in the choice: **5 missed before and 1 after**, and 34 and 13 took over 15 s.
(The second run also had 2bbea37.)

### Open: what still misses

All of seeds 1 to 1,300 passed with this change alone. With 2bbea37 too, as at 00a4063, only the two sets above and seed 1043 were run again, and three miss:

| Seed | Converged after | Why |
|---|---|---|
| 1262 | 30.6 s | not traced again; in earlier variants, eleven readers kept a 0.75 Mbit/s uplink full throughout |
| 6060 | 33.4 s | not traced |
| 918 | 61.7 s | **a different bug**, with the uplinks idle |

In 918 an honest replica, restored three times, has eight branches. That is over the limit of four, so its only honest neighbour takes
one new branch from it a minute. A device continued its longest branch, so one that
wrote while its old chain was still arriving forked again each time that chain overtook it. That is fixed
([floods-and-forks.md](floods-and-forks.md#a-device-restored-many-times)). `serve` waits to catch up before it writes, if it can reach a peer; the simulator's replicas do not.

A real uplink is not one queue, and the system's socket buffers hide part of it from the engine, so the gain on real slow links is unmeasured.

## Planted bugs

Each is a patch in `internal/sim/testdata/planted`. The columns give the first seed that catches it, before
(29d5b3f) and after (526b5ad) the simulator was strengthened. Seeds 1 to 400 pass with nothing planted. Any
change to the protocol changes what a seed does, so the numbers will drift.

| Bug | Before | After | Caught as |
|---|---|---|---|
| No merge is written to vouch | 11 | 3 | no convergence |
| A voucher brings in no ancestors | 1 | 3 | no convergence |
| No rescue of ancestors | 66 | 4 | no convergence |
| No reconciliation after a reconnection | 5 | 1 | no convergence |
| An id is blacklisted after a bad signature | 6 | 1 | no convergence |
| The same, after a bad compact form | not tried | 4 | no convergence |
| The fsync comes a step after the announcement | 1 | 1 | lost in a crash |
| No fsync | 1 | 3 | lost in a crash |
| A failed fsync is ignored | 3 | 40 | lost in a crash |
| No fsync of what a killed process left | see below | 11 | lost in a crash |
| A Have's checksum is ignored | 14 | 12 | a false acknowledgement |
| No signature check | 2 | 1 | badly signed, and shown |
| No policy check | 2 | 1 | the model refuses it |
| No constraint check | **missed** in 200 | 12 | the model refuses it |
| No check of rank in grants | **missed** in 200 | 1 | the model refuses it |
| An operation may follow its own revocation | **missed** in a run cut off after 200 s | 1 | the model refuses it |
| No check of prev in the ledger | **missed** in 200 | 4 | a save fails on a sound disk |
| Validity depends on what has arrived | 2 | 4 | an honest peer is blamed |
| What arrives after its revocation stays live | 2 | 4 | verdicts differ |
| What arrived before it stays live | 2 | 4 | verdicts differ |
| The last write to arrive wins | 1 | 1 | hashes differ |

The misses had one cause: the forger knew only one way to be invalid. Even with six, the missing check of prev
was not caught, because the log refuses such an operation too, and the simulator took every failed save for an
injected fault. In the product that would let one operation stop every save, so it is now a failure.

Two wrong guesses. Removing the fsync in `oplog.Open` was "missed" by both versions, and was no bug, since
cutting the tail syncs again; the patch removes both. And the heavy chain was first tried on every uplink, where
seeds 27 and 53 of that draft failed at 0.75 Mbit/s. Seed 27 had three chains, about 50 s of sending for one copy, which
no protocol could do in 30. Seed 53 had one, 17 s a copy, shared among eight readers, as in 1043 above.
Heavy chains now need 10 Mbit/s.

An independent check checked that restriction, and found it **only partly justified**. Seed 27 was a wrong test: no protocol
can beat the link. Seed 53 was not, since one copy fits in 30 s and the time went on sharing it, and the light chain put in its place is
not as strict. No committed check was weakened, as the attack was new, but the restriction hides a real miss. With it lifted, and the queue fixed,
34 of 50 small networks with one heavy chain missed 30 s, and all 18 with more; 31 of the 68 had not converged after 90 s. It stays, because a check
that mixes the impossible with the merely slow says nothing; a fair one would add the time to send one copy. So the 30 s is **not kept** when
a megabyte or more must leave one 0.75 Mbit/s uplink that many peers read.

Readers now take turns on such an uplink, and `--phones` runs the attack there: see [taking-turns.md](taking-turns.md).

## The same for the checker

These are in `check/testdata/planted`, each with its flags. All used seed 1 and three replicas.

| Promise | Bug | Reported as broken |
|---|---|---|
| Saved | A write is answered a step before it reaches the log | `saved` 5 times, `acknowledged` 2 |
| Identical | The last write to arrive wins | `same-tables` 324, `same-hash` 46 |
| Identical | Revoked operations stay | `revoked` 15, `same-tables` 310 |
| Nothing bad | Peers' signatures are not checked | `nothing-bad` 164 |
| Nothing bad | Policies are not checked | `nothing-bad` 120 |
| Causal | An operation is shown without a parent | `causal` 2, `nothing-bad` 9, and seven more |
| Causal | A write is answered 5 ms before it shows | `own-writes` 116 |
| Converges | No reconciliation after a reconnection | `converges` 1, with only kills |

Two slipped through. The missing reconciliation passed the short run and one of 40 s with every fault, though not one of 90 s (both with four replicas):
convergence is judged at the end, and a restart hides this bug. And merely not waiting for a write to show,
without the 5 ms, passed the short run, since small batches are shown within the step. To show an operation
without its parent, two guards in the log had to go as well, and the damage that follows is most of what is reported.

## Cost

Under the race detector the package took 215 s. It has no goroutines to race, so it runs an eighth of the seeds
there, in 27 s on two cores.

`Latency` is slow because of the code that it runs. With 400 replicas, 87% of the simulation's time was inside
gossip's `Receive`, `Admit` and `Flush`, and the simulator had nothing worth removing. Choosing routes took
22% of all CPU, of which 8.5 points were one `math.Pow` in `offer.through`.

# What the check found in the first engine

These are the results of [the independent check](../check/promises.md) up to d6dcb6e, before the operation format, the peer protocol and the store were
replaced. None of them speaks for the present code. The commands are as they were then: `trials`, `sieges` and `plants` are now `scenarios`, `eclipses`
and `mutations`.

## The first runs

Eight runs on one busy machine, with seeds 1 to 8, of 3 to 8 replicas, at commits 0b94ff6 and 4b3f2b0. Every promise held.

| | |
| --- | --- |
| operations; writes answered; acknowledgements | 176,423; 149,043; 108,567 |
| reads; checks of live queries; state hashes; past views | 84,981; 334,407; 13,375; 650 |
| retried requests; refused ones | 10,117; 19,469 |
| revocations and withdrawals; schema changes | 1,444; 170 |
| attacks; forged or invalid operations in them | 7,278; 6,600 |
| disks read after a crash | 475 |
| kill; kill all; stop; pause | 170; 12; 24; 40 |
| partition; one-way; slow network | 54; 30; 17 |
| full disk; slow disk; failing fsync | 38; 22; 20 |
| damaged log; damaged tables; old disk; empty disk | 36; 40; 39; 33 |
| time to converge | 0.2 to 10.1 s |
| operations lost with their only disk; reads not held to the model | 120; 5,476 |
| bugs planted from outside, and caught | 22 of 22 |

Seed 6 was run twice. The first time, a paused replica died without a word as the shell that had started the check in the background ended. A paused
`sleep` dies of SIGHUP there too, so it was put down to that. Run the check in the foreground.

## After the last fix

At d6dcb6e, every promise that was put to the test held in each of these. Each was run once, six at a time on 32 cores beside other work, as
an independent check. The run on three machines was started by an author.

| | operations | attacks | faults | slowest to converge |
| --- | --- | --- | --- | --- |
| `run`, seeds 1 to 3 and 58213 | 78,005 | 4,171 | 196 | 5.3 s |
| `trials -seed 6 -flips 2` | 139,896 | 3,646 | 63 | 16.8 s |
| `trials -seed 1 -only invites,cuts,policies,restores,outcast` | 34,704 | 1,680 | 42 | 4.6 s |
| `trials -only invites,cuts,policies,proxy`, seeds 2 and 3 | 42,845 | 1,695 | 44 | 17.6 s |
| `trials -seed 2 -only storm` | 77,924 | 846 | 16 | 0.3 s |
| `trials -seed 3 -only uplink`, and `proxy` | 7,604 | 84 | 12 | 11.3 s |
| `trials -seed 1 -only couriers,hindsight,doors` | 10,001 | 455 | 8 | 0.7 s |
| `sieges -seed 1`, and `crowd` and `churn` with seed 2 | 940,606 | 979 | 53 | 9.8 s |
| `trials -only siege -hoard 100000 -replicas 3 -rate 20 -tactics` `mixed`, `crowd` and `churn`: backlogs of 202,000 | 714,230 | 506 | 10 | 11.0 s |
| the siege as first written, on one database: backlogs up to 423,000 | 476,388 | 0 | 33 | 18.0 s |
| three machines, 100 ms apart with 2% loss, seed 7 | 18,070 | 703 | 11 | 0.5 s |

The attacks held 13,406 forged or invalid operations, and none was shown. 460 operations were lost with their only disk, and 120 reads were not held to the model.
A story's size depends on how long it takes: the third row had 74,000 operations when it failed. The siege as first written gave six of its fifteen rounds, the two largest among them, no delay.

The three machines had six power cuts that dropped unsynced writes (each machine alone, and all at once), a slow disk, a partition, a one-way
partition, a pause, and a clock three hours fast. They do not exercise `full-disk`, `dry-runs`, `tickets`, `exports` or `private`. The faults on one machine were these.

| | `run` | the rest |
| --- | --- | --- |
| kill; kill all; stop; pause | 82; 5; 10; 13 | 65; 0; 8; 3 |
| partition; one-way; slow network | 10; 10; 9 | 61; 0; 0 |
| full disk; slow disk; failing fsync | 9; 9; 9 | 2; 3; 1 |
| damaged log; damaged tables; old disk; empty disk | 5; 6; 13; 6 | 0; 9; 62; 30 |
| slow uplink; slow proxy; a replica's key revoked; a liar claims no backlog | | 8; 16; 8; 5 |

**On 1,000 replicas,** 50 of them liars, all 950 honest ones had one hash 20.5 s after a partition healed, and every answer was right. That is
the benchmark's own check, at d6dcb6e, with real processes and lossy links on one machine, which can carry only 100 writes a second at that size.
At the peak rate it has been tried on 100 replicas with this code, and on 1,000 only with [earlier code](first-benchmarks.md).

`tidewatch-lab sim chaos` passed seeds 1 to 10,000 at d6dcb6e, and the slowest converged in 22 s. Failures among those same seeds
guided earlier fixes, so a fresh seed may still miss the 30 s. None has broken a safety promise.

At the same commit `plants` caught 33 bugs of 33, and all 26 fuzz targets ran for ten minutes each and found nothing.

**The 30 s is known to be missed** in cases that this check does not play. The [limits](../README.md#limits) list them.

## Bugs found

| bug | found by | fix |
| --- | --- | --- |
| After an import was refused part way, the HTTP server panicked on that connection, and the client's next call was lost | seeds 2 to 7 | 29d5b3f |
| When replicas started together and their dials crossed, one gave up on its peers at once and served with `"synced": false` | three separate machines; since then `run -replicas 2 -faults "kill all" -duration 30s -hold 100ms -carriers 0 -rate 10`, in 3 runs of 4 | 6453f42 |
| A replica that fell behind at peak dropped the operations that it had asked for, and never caught up | `bench field` on 1,000 replicas | 2bbea37, d986667, 4f0cf65 |
| A phone sent its backlog to every peer at once, and 600 kB took over 35 s to leave it | `trials -seed 1 -only uplink,proxy` | 06ca727 |
| Behind a proxy, with four more members that read slowly or not at all, the same backlog took up to 35 s and more | `trials -seed 3 -only proxy` at f4e19fa; `trials -seed 6` at f341519; `trials -seed 6 -flips 2` and `trials -seed 3 -only invites,cuts,policies,proxy` at 0e95924 | d66825e left it at up to 29.6 s, and 9a6b052 at up to 20 |
| After 120 schema changes, most of them to policies, 20,000 writes that had seen none were taken in at 400 a second, and had not arrived after 30 s of quiet | `trials -seed 6` at ef9d8da | 5d219e2 |
| A replica that came back with only its key took 30.3 s to catch up with 63,000 operations, among them many changes of policy, after writes had stopped | `trials -seed 1 -only invites,cuts,policies,restores,outcast` at 0e95924, on a busy machine | 34e6da6 |
| `export --except` left out a forked branch that was shorter than the receiver's, and reported success | `trials -only couriers -replicas 3` at 32eb762 | da20567 |
| Four liars that came first could keep a returning replica from reading any honest peer | reading the code; `sieges -only "own trickle"` at 3984a1f | bc14522, a4962b6 |
| A crowd of 26 liars could still hold 40,000 operations up for over 35 s | `sieges -only crowd` at 90817b6 | f8d035b, f0f205b |
| Liars could take the shared window, so that 202,000 operations took 30.2 s, and 393,000 over 35 | the larger sieges at 63e9732 | d6dcb6e |
| One liar could fill the shared pool and stay there, which made catching up twenty times slower | reading the code | c7a61e7 |
| A phone with a dozen peers asked them all for the same operations, and caught up at a quarter of its speed | measuring another fix | 9c37b23, 807c83c. With large operations it still has half |
| protocol.md said both that a frame holds one message and that it holds several, and no page gave the form of `key` | writing the checker | 13da329 |

Two bugs that were planted inside the engine slipped through the short form at first: a replica that never reconciled again with a peer that reconnected, and a write
that was answered before it showed. The breaks for agreement, and reads straight after writes, were added, and catch them. [journal/review.md](review.md)
has the bugs that were found by reading the code.

## Bugs planted inside the engine

`.ci/plant check/testdata/planted/*.patch` builds the engine with each of these bugs in turn, and expects the check to report it.
The counts are from one run each, with seed 1 and three replicas. [The simulator's journal](simulator.md) has 21 more for
the simulator, and the seeds in which replicas still take longer than 30 s to converge.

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

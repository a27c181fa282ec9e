# Decisions: a bed, a task or a delivery is given once

## The problem

Two online devices that claimed one bed with an `UPDATE` both won, 50 times in 50, and no conflict was listed. [The guide](../docs/decisions.md) has what was built: procedures that a named device runs in turn, and that a second device witnesses.
It changes no rule of validity or merging, and caf34bae founds a database from the printed expansion.

## Options

A prototype in Python, beside unchanged replicas of caf34bae, chose the design. With no witness, one failover gave 49 tasks to two people each, and a wrongly restored decider 20 of 20. With a witness, none did in 16,704 calls. So a witness must be named.

| option that lost | why. All but the last are only argued |
| --- | --- |
| A bounded counter in the protocol | A liar chooses its past, and so spends its rights once on each branch. It needs new merge rules |
| Quorum certificates | They survive a stolen signer, but need three of four devices in reach, and rival claims can split the vote and lock the task |
| Automatic elections | The loser's writes must be cancelled, which only a superior may do |
| Running procedures on every replica | All of SQLite would have to be deterministic, and late arrivals would force replays |
| `UNIQUE`, or a local transaction | Each device decides alone, so a late arrival can always win |
| A foreign key to the call, in place of `UNDO` | A revocation and its withdrawal left stock at −10 |

## Where the product differs from the prototype

- **It reads the log, and not the tables.** The prototype counted the whole table of decisions for each batch, and took a stop for its `author()`'s. A lost witness's heir has that `author()` and none of its knowledge, so its stop would have been a false vote. The audit goes by who signed.
- **It decides within a save.** The audit then covers exactly what the operation descends from, so no stray write slips in between the check and the decision. Many small operations share that save's fsync.
- **A witness signs for a batch up to a turn.** A batch is now several operations, which can arrive apart. A row for the whole batch would confirm a part that the witness had not seen.
- **A term records the last turn before it.** Whether a decision is its decider's then does not depend on the order of the log.
- **The guard on a decided table asks whether a decision is running,** and not who writes. That also stops the decider's own operator, and a procedure that writes another group's rows.
- **The fence revokes one role in one group.** So a decider may hold no wider grant: revoking that would cancel witnessed decisions in other groups, and a founder cannot be revoked at all.
- **The appointer votes by itself,** so another superior can hand over with it and one of the pair.
- **A founder's write is no stray,** since nobody could revoke it, and the group would halt for good.

## Figures

`tidewatch-lab bench decisions`, on field links and a quiet machine of 32 cores, with seeds 1 to 3. Three hops take 150 ms.

| run | commit | median, ms | p99, ms |
| --- | --- | --- | --- |
| the prototype, at a round trip of 100 ms | caf34bae | 495 | 736 |
| `--nodes 8`, which are all linked | 4fb07448 | 166, 167, 166 | 419, 394, 394 |
| 12 nodes, of which some pairs have no link | 9fcadf87 | **320,** 247, 233 | **702,** 557, **661** |
| the same without `Attend` | 9271a96f | **318,** 227, 215 | **638,** 563, 546 |
| `--nodes 8 --rate 900` | 4fb07448 | 482, 417, 425 | 753, 674, 671 |

The bars are 250 and 600, so **relayed answers miss them.** By the code of `sync/push`, a relay pushes only a share of what it has, and the rest is listed and pulled, which makes a hop of 50 ms one of 200. That cause was not measured apart.

With `--waiting 40000`, a decider with an allowance cleared 1,113, 1,110 and 1,115 calls a second at c6a3c0a9, where the prototype cleared 214. The limit is not the decider, which spends about 0.5 ms on a call, half of that in SQLite.
Peers take 2,048 rows a second from one sponsor in small operations, after a burst of 8,192, and a claim is two rows. That allows 1,024 a second in the long run. A procedure that writes more than seven rows makes large operations, of which peers take 256 rows a second.

A claim costs its caller 318 bytes of allowance. It costs the decider 294 in a backlog, and 403 by itself.

These are single runs on a crowded machine:

| change | before | after |
| --- | --- | --- |
| Operations of up to 8 rows, with 10,000 waiting | 214 a second (the prototype) | 1,524 |
| `Attend`: a device that decides, witnesses or waits ignores how busy its machine is | median 651 ms | 341. It gains nothing on a quiet machine, and doubles the decider's processor time at 20 calls a second |
| Only the eight oldest waiting calls run their queries, at 900 calls a second | median 1,547 ms | 667 |

In a database with no procedure, the service is one goroutine that sleeps until the schema changes. With a counter put in, it woke once in 200 writes, at the start. So did that of a device that no term names.

## The model check

`internal/decide/handover_test.go` explores every causal history up to a number of writes, with the service's own predicates. No answer changed in 7,533,645 histories of up to 8 writes by two superiors, nor in 7,626,035 of up to 7 with a decider that runs twice.
It finds the fault when any of four safeguards is taken away, in 4 to 7 writes. It allows two requests and two turns, and has no thief and no withdrawn revocation.

**It shows a limit that the design's promise had left out.** If the decider is restored and the witness is silent in the same handover, the decider and the appointer are a quorum that lacks the witnessed branch. No rule can help, since neither knows of that branch. The guide says so.

## Wrong guesses

- A replay judged a decision by the deciders' role alone, and called honest ones wrong where the device also had a volunteer's rights. The fuzzer found that in 16 of 40 seeds.
- The first audit took a settlement's marker for a write, so dismissing a conflict in a decided table would have halted its group.
- `revoke --role` first ended every grant, since the command dropped the role when it signed the tips of its dry run.
- An insert and a delete of one row in a transaction do not cancel out, so a test cannot forge a stray write by hiding behind a running decision.

## What to do next

1. Have a quiet relay push every operation that has come one hop, and have the decider and the witness dial each other. Nothing measures phones behind NAT yet, where an answer takes six hops.
2. A decider, a witness or an appointer reads its whole log at each start, from the first schema with procedures. Decoding took 4.9 s of processor time for a million operations on a crowded machine. It is spread over all cores, and is nothing in one group, but a checkpoint of the audit would spare a hub it.
   The audit also keeps about 130 bytes for each operation of decisions, and reads a group again when a revocation cancels any of its calls.
3. A handover that is cut short blocks other superiors until they force. A second phase, as in Paxos, would let them take it over.
4. `tidewatch schema` prints the expansion, and not the procedures. The console has no page for decisions, and the volunteers' app cannot appoint.
5. The outside check has not tried `UNDO`, thieves, two superiors or `--force`.

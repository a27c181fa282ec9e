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
| 12 nodes, for 25 s, in turn with the next row | 2f309bff | **316, 261,** 227 | **622, 691,** 533 |
| the same, with routes | f51c63b5 | 220, 210, 209 | 400, 465, 423 |
| `--nodes 8`, for 25 s | f51c63b5 | 171, 179, 171 | 368, 423, 421 |
| `--nat`, for 25 s, where an answer takes four hops | f51c63b5 | 222, 229, 217 | 389, 371, 402 |

The bars are 250 and 600. Relayed answers missed them while a relay in a small network pushed nothing, so that a hop of 50 ms became a list and a pull, of 200.
Now a reader that has had to pull an author's operation asks two relays to push that author's (by 0053d908), which needed nothing in this package. Those two commits differ by more than that change.
Each median is now within 30 ms of its hops' time on the lines. The p99 is about 200 ms more, which would be one lost packet's wait, though that was not measured apart. The three runs of f51c63b5 shared the machine, which was 90% idle.

With `--waiting 40000`, a decider with an allowance cleared 1,113, 1,110 and 1,115 calls a second at c6a3c0a9, and 1,116, 1,117 and 1,121 at f51c63b5, where the prototype cleared 214. The limit is not the decider, which spends about 0.5 ms on a call, half of that in SQLite.
Peers take 2,048 rows a second from one sponsor in small operations, after a burst of 8,192, and a claim is two rows. That allows 1,024 a second in the long run. A procedure that writes more than seven rows makes large operations, of which peers take 256 rows a second.

A claim costs its caller 318 bytes of allowance. It costs the decider 294 in a backlog, and 403 by itself.

These are single runs on a crowded machine:

| change | before | after |
| --- | --- | --- |
| Operations of up to 8 rows, with 10,000 waiting | 214 a second (the prototype) | 1,524 |
| `Attend`: a device that decides, witnesses or waits ignores how busy its machine is | median 651 ms | 341. It gains nothing on a quiet machine, and doubles the decider's processor time at 20 calls a second |
| Only the eight oldest waiting calls run their queries, at 900 calls a second | median 1,547 ms | 667 |

In a database with no procedure, the service is one goroutine that sleeps until the schema changes. With a counter put in, it woke once in 200 writes, at the start. So did that of a device that no term names.
Two builds of 5041f022, one of which never starts that goroutine, ran `field --nodes 8 --liars 0 --rate 500 --link none --seconds 15` side by side on a crowded machine.
An operation cost 325, 300 and 294 µs with the service, and 329, 300 and 298 without.

Through each interface, 100 claims in a row on loopback, at c546184a on a crowded machine, had these medians in ms:

| argument | Go | phones' binding | HTTP | TypeScript, by `fromFolder` | command line |
| --- | --- | --- | --- | --- | --- |
| 10 bytes | 14 | 13 | 16 | 28 | 40 |
| 900 bytes | 24 | 24 | 18 | 30 | 44 |

The interfaces are not the cost. One client took 9 to 10 ms with 50 ms between its calls, and 15 to 25 with 5 ms or none, which points to the gaps between saves. `fromFolder` adds a probe, and the command line a process.
A planned handover took 69 ms, and a replay of 1,498 decisions 0.47 s.

## The model check

`internal/decide/handover_test.go` explores every causal history up to a number of writes, with the service's own predicates. No answer changed in 7,533,645 histories of up to 8 writes by two superiors, nor in 7,626,035 of up to 7 with a decider that runs twice.
It finds the fault when any of four safeguards is taken away, in 4 to 7 writes. It allows two requests and two turns, and has no thief and no withdrawn revocation.

That took 654 s on one core, since it built a group anew for every view at every step. A device's moves depend only on its view, so they are now worked out once for each, and the views are a stack that grows with the history.
The counts of histories are the same. That alone gave 155 s of processor time, much of it the collector's, which ran all the time on so small a heap. With a heap of 100 MB it is 63 s, on eight goroutines for each search.
No symmetry was used: the two superiors differ, since one made the first appointment.

**It shows a limit that the design's promise had left out.** If the decider is restored and the witness is silent in the same handover, the decider and the appointer are a quorum that lacks the witnessed branch. No rule can help, since neither knows of that branch. The guide says so.

## Wrong guesses

- A replay judged a decision by the deciders' role alone, and called honest ones wrong where the device also had a volunteer's rights. The fuzzer found that in 16 of 40 seeds.
- The first audit took a settlement's marker for a write, so dismissing a conflict in a decided table would have halted its group.
- `revoke --role` first ended every grant, since the command dropped the role when it signed the tips of its dry run.
- An insert and a delete of one row in a transaction do not cancel out, so a test cannot forge a stray write by hiding behind a running decision.
- The recipe for a share took its holder for one device. Once a person could have two, each spent all 30 of a share while apart, and the merged row showed 30 used, with no conflict. A share now names its device.
  No policy can test that, since a policy knows only `author()`, so the app's statement does.
- Moving a decider to another group halted the first with no word beforehand. A dry run now warns of any revocation that unseats one.

## What to do next

1. Nothing measures answers while the hubs carry the peak, or with the decider and the witness both behind NAT, where an answer takes six hops.
2. A decider, a witness or an appointer reads its whole log at each start, from the first schema with procedures. That took 2.0 µs of processor time for each ordinary operation, and takes 1.0 now that their values are not decoded (three runs each, in turn, over 256,000 on a crowded machine). Half of the rest is reading the log.
   It is spread over all cores, and is nothing in one group. But a hub of two cores with 12 million operations would need about 6 s before it witnesses, which a checkpoint of the audit would spare it.
   The audit also keeps about 130 bytes for each operation of decisions, and reads a group again when a revocation cancels any of its calls.
3. A handover that is cut short blocks other superiors until they force. A second phase, as in Paxos, would let them take it over.
4. `tidewatch schema` prints the expansion, and not the procedures. The volunteers' app cannot appoint.

# Pacing a thief

**The problem.** An allowance bounds how much a stolen key writes, and not how fast. In `bench thief --role coordinator` at da8618e, honest writes had a p99 of 41 s, and the revocation took 19 s.
At its link's rate the thief was never revoked. Its puppets wrote 230,000 rows, and each replica took 4 s over every revocation or withdrawal of those. A replica passed one on only after that work, so the hops added up.

Figures are single runs. "Eight cores" is the benchmark as it stands, on a machine of its own. The others ran on three cores of a busy machine.

## Relay first, and share the time (0157026)

A costly operation is now admitted and relayed at once, and waits in the window while every replica works on a copy of its tables. That alone would leave them all busy, so each *sponsor* also has a share of the time.
A local quota can split a network, since whatever one honest replica takes, all must. So nothing waits that an independent member has listed, and nothing waits once the others have stopped writing.

| on eight cores | p99, ms (calm) | revocation, s | memory, MB |
| --- | --- | --- | --- |
| da8618e | 40,945 (721) | 18.9 | +65 |
| 2fd95f9: 1,024 rows a second in large operations | 419 (387) | 3.2 | +44 |
| 6ff3075: 256 rows a second | 351 (331) | 1.4 | +26 |
| the same, at its link's rate | 343 (331) | 1.5 | +28 |
| the same, `--style patient` | 385 (353) | 0.9 | **+34** |
| the same, `--style small` | 357 (351) | **7.5** | **+35** |

## The revocation costs what was let in

Cancelling a row takes 17 to 20 µs of the processor, and eleven replicas do it at once. There were two ways to shorten that.

- **Cancel faster.** Two fifths of the time is reading merge states, in an order that is random to the tree. Reading a step's states first, in the tree's order, saved only 12% (17.1 to 15.1 µs a row
  in `BenchmarkCancelInserts`), and took half as long again, since the workers had been doing it side by side. It was not committed.
- **Let less in** (c80b33b). This was kept. Its price is that an honest coordinator's load of 100,000 rows takes six minutes to spread on a busy network. Long values kept their rate, since they are cheap to cancel.

That mends the benchmark more than the system. Small operations may still come at the whole network's peak, because a sponsor may have that many honest members behind it, and a thief who uses them leaves 130,000 rows a minute.
`--style small` was added to show it. What to try next: count small operations by the link that brings them, or hide a revoked key's rows at once and merge them afterwards.

Pacing also hid most of the benchmark: only 321 of the thief's operations got in, and none of its revocations. Hence `--style patient`.

**A mistake:** the first version of c80b33b counted the rows in an operation's body, which a peer's operation lacks until it is validated. All passed unpaced, and only the benchmark noticed.

## Revoking and withdrawing with no allowance

The outside check's `stolen-coordinator` broke the promise to converge. A role with no allowance revoked or withdrew 100,000 rows, 2,500 times a second. Each replica took about 500 of those a second, and the quickest drew ever further ahead.
Its honest writes descended from all that it had taken, and were not everywhere after 35 s. Three changes followed, each measured with three replicas.

| change | longest honest write |
| --- | --- |
| Barriers are paced at every rank but the founders'. A flood of them no longer counts as someone's writing, so on a quiet network it goes at full speed (dcfe4f1) | 7.5 s, and 2.9 s without the other liars. All converge |
| A barrier passes unexamined only in a backlog that an honest peer has taken. Before, any did just after a speculation, and was then applied while writes waited (4778724) | 5.7 s, and 0.3 s without them |
| An import no longer forces into the log a costly operation that it does not need. The liars import files all the time (986f9b4) | 0.75 s |

The thief's revocation still took up to 6 s there, since a revoker that has been writing speculates before it relays.

# Superiors who have not heard of a term

**The problem.** [The guard on revocations](answers-stand.md) goes by what its device knows. So two superiors who were apart could each make a first appointment, and a revoker or a founder who lacked a term could cancel its decisions.
The next handover, or the pair itself, then decided those calls again. Each gave a task twice, with no flag.

**The rules.** One device has the right to a group's first appointment: the group's opener, which made its first grant, until that device makes another a superior of just that group. Both are the opener's own acts, so the right is never in two places.
And a group halts once a live operation shows that answers are gone: a witness's signature for a decision that is not live, or a voter's stop for a request that is cancelled. Only a forced handover ends that halt by deciding again. A `recut` ends it by bringing the decisions back.

These options were reasoned about, and only the chosen ones were built.

| who makes the first appointment | verdict |
| --- | --- |
| Anyone whom all other superiors have answered | Lost. The founder's key is often in a safe |
| The founder, or the first superior of the group whom the founder has named | Lost, though it leaves no case. Where stewards name the leads, as in the flood's schema, every group would need the flag, which would then protect nobody |
| The first superior of the group, whoever named it | Lost. An opener could appoint while another device named a lead |
| The opener, or the first superior of the group whom the opener has named | Chosen. It leaves two devices that open one group while they are apart |

The right stays with a lead that has been revoked, since that lead may have appointed. In a database with groups it also stays with the opener if anyone has granted the deciders' role first, since a lead can get its own grant, in the root, before the group's term.
At first only the opener's own such grant counted, and an independent check gave a task twice by way of another superior's.

| a revoker who lacks the term | verdict |
| --- | --- |
| Ask for a flag on every revocation of the deciders' role or a higher one | Lost. It would become a habit, and does nothing for a change of policy |
| Halt, but let the revoker's own device appoint with no flag | Lost. The log does not say whether the revoker knew, since the root is not ordered after a group |
| Halt, and ask for `--force` | Chosen. After a stolen decider's cut, `appoint` now always takes the flag |

**A wrong guess.** The loss was first checked before the handover began. That refused the replacement of a suspended decider, whose decisions the handover's own revocation brings back. The check now follows that revocation.

**What it costs.** A change of policy that bars a decision now halts its group, where the pair used to decide the call again by itself. So does the cancelling of a thief's request that a voter has answered.

# A replacement inherits the lost key

## The problem

[The handover](handover.md) copied a lost device's rows to its replacement, once, at the join. A copy is a write, so it could beat the new phone's own writes, keep a thief's value, or miss a row that came back.
Each fix added a case, and three bugs stayed open: [one](bugs/fixed/handover-beats-unsent-write.md), [two](bugs/fixed/revived-row-stays-with-lost-key.md) and [three](bugs/fixed/twice-copied-row-misses-wider-cut.md).

## The rule

A grant may state an identity. Under that grant, `author()` means that key. No row moves, so every later move of the cut works as for any member.
Only the founders may state one, unless the role is `REPLACEABLE`. A device takes an identity only from a grant that it has accepted.

## The options

| question | option | verdict |
| --- | --- | --- |
| Who may name an heir? | Any granter, as in the first trial | Lost. A coordinator could sign as any member, in a schema that never meant to allow it |
| | An heir may write only what its granter may | Lost. That would bind the heir for ever |
| | The founders, or the granters of a `REPLACEABLE` role | Chosen |
| Which grants count for `has_role`? | All that the operation uses, as in the first trial | Lost. A clerk of the south who is a member in the north could grant itself a northern member's identity, and lend that to its northern grant |
| | Only those with the identity that is being judged | Chosen. A policy that does not test `author()` still counts them all, so a standby grant excuses an heir as it does anyone |
| May an heir also act as its own key? | Always | Lost. It could vote twice, or pass `who <> author()` for its own row |
| When does a later grant repeat the identity? | Always | Lost. The north's honest grant to a southern thief's accomplice would hand it a northern member's rows |
| | If the key has that identity for the role and scope already, or has succeeded to all that a key which is out ever held | Chosen. Otherwise the grant warns, and `--replaces` states the identity |
| What is the column of `tidewatch_grants` called? | `author` | Lost. In `SELECT (SELECT name FROM tidewatch_grants WHERE key = author) FROM posts`, the name would bind to the new column. Tried in SQLite, that gave Ann for Bob's post, and a stored view would do the same |
| | `acts_as` | Chosen |
| What becomes of the conflict `copied`? | Delete it, as the trial did: about 600 lines | Lost. caf34bae is released, and a thief's value in one of its copies would go unlisted |
| | Keep it for writes under rules 1 to 3 | Chosen. Its tests now begin from 24 histories that caf34bae made |
| Does a ticket for two roles hand on the identity if only one is `REPLACEABLE`? | With that role | Lost. An independent check found that the other role could then write no row by `author()`, not even a new one |
| | No | Chosen. `replace` and `join` warn |
| May a member spend a replacement's ticket? | Yes, as in the trial | Lost. Its own rows would no longer be those of its `author()` |

## What it gains

A join no longer waits for a copy. Each figure is one run of `tidewatch join` on loopback, on a busy machine, after `replace` by the founder.

| rows that the lost key owns | caf34bae | with heirs |
| --- | --- | --- |
| 10 | 0.47 s | 0.39 s |
| 20,000 | 13.8 s | 1.1 s |

## What the search found

`TestRandomHistoriesWithHeirs` passed 29 of the fresh seeds 5000 to 5029. In seed 5013, two barred writes were foreseen as cancelled, and were live once the operation was staged.
That operation makes grants with no identity, and opens a fifth branch. By reading, its grants are standbys, and `Foresee` leaves out what a grant excuses. A wrong forecast costs only a speculation. It is not fixed.

## What it costs

A role that is not `REPLACEABLE` hands nothing on unless a founder invites, where the handover moved whatever its inviter could write. That goes for an unspent ticket of caf34bae's too.
A row whose owner is changed by SQL under rules 4 is an ordinary change of key, and is not listed as a copy.
An heir that is given a role which is not `REPLACEABLE` holds that role under its own key.

## A wrong guess

The check of a new schema compiled it under rules number 0, so that `init` refused the new word. Until then, no first text had depended on the number.

# Replacing a founder

**The problem.** Under rules 1 the genesis fixes the founders. One stolen founder's key reads every group for ever, even where it takes two to act, and a lost key can never be made good.

**The rule.** A succession is a schema change that retires some founders and adds at least as many. An operation's founders are the genesis's, plus those added and less those retired in its own past. Nothing is cancelled.

## Options

| option | verdict |
| --- | --- |
| A new kind of operation | It would need its own record of which successions are in each operation's past. The ledger already keeps that for schema changes, in one number for most operations, and the header already signs its hash. Lost |
| A schema change with a fixed spelling, as a raise has | No change of format, and no cost to any other operation. The state hash covers the founders, since it covers the catalog. **Chosen** |
| A succession that cancels concurrent work of the retired keys | Two thresholds could then cancel each other's successions, and a tie would need a rule that a thief can grind. Lost without being built |
| Lowering the threshold when concurrent successions leave fewer founders | Two successions that add the same key shrink the set. But the set can fall below the threshold only if some founder signs both, which an honest one refuses. Not needed |

## What an honest founder must do

A retired key's signature still counts on an operation whose past lacks the succession. So a thief can draft a proposal on an old past, and ask one honest founder for the second signature.
A founder with only a key cannot walk a past. It can read parents, though. So a proposal names every succession as a parent, and the key's folder lists the successions that it has signed or held. It signs nothing that leaves one out, even with `--force`.

- The first plan recorded a succession when it was drafted too. A drafter who then drafted the retired key's revocation was refused by its own folder. A drafted one [now binds only the proposals that others draft](membership-checked.md), and `cosign` and `submit` take several files, of which a succession goes last.
- A succession that is signed and then abandoned would stop that key for good. `tidewatch founders forget` is the way out.
- One file with both the succession and the revocations would have needed a second format of proposal. `submit` instead refuses a succession while a retired key holds a live grant.

## Judging a seal before the past is known

The sync engine asks two things of an operation before it has its parents: is it wanted, and is its relay to blame for its seal? Both used to be exact, since there was one set of founders.

- *Wanted* now counts every key that has ever been a founder. The exact check follows, and condemns only that copy.
- *Blame* needs more care: a new founder's operation can arrive before the succession has been admitted. So a seal is held against a relay only if the header's catalog is one that the replica knows. Otherwise that link's copy is passed over, and another link may bring the true one.

`TestSuccessionsAgreeWithTheModel` signs 16,000 operations with random keys on random pasts, and checks the verdict against the slow model, and those two answers against the verdict.

## What remains

A whole threshold of any earlier set can still act, by signing on a past from before its retirement. With a threshold of one, retiring a stolen key therefore protects nothing, and the command says so.
A founder who has only a key, and did not sign a succession, does not know of it until it is given that file to `cosign`.

## Two later suspicions

Members who were enrolled by concurrently added founders might refuse each other. They do not: their credentials carry the successions, and `TestAnAddedFounderAndItsGranteesShowTheSuccessionsThatTheyRestOn` has such a member.

A new founder whose only peer is the founder that it replaced is refused `revoke --keep-all`. That was repeated on real processes, and left as it is. A retired key may be a thief's, and could withhold the very work that the cut is meant to keep.
The refusal says to sync with a member, or to give `--keep-live --partial`.

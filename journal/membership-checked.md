# An independent check of membership

Much of [membership in the root](membership-in-the-root.md), [succession](succession.md) and [accepted grants](accepted-grants.md) had only been argued.
This check read that code against its documents, and wrote a test for each doubt that could be run.

## What broke

| what | how it showed | fix |
| --- | --- | --- |
| A liar could hide a founders' operation | A copy with a spoilt seal, under a catalog that merges concurrent schema changes, was neither wanted nor blamed. So it was set aside, and stood for every other link's copy. The random test of successions meets such a copy at its second seed | Such a copy is passed over on its own link alone |
| A succession's drafter did not remember it | It had signed, and still co-signed a thief's proposal on a past without the succession | The folder records a draft too. Only its own further drafts are exempt, so it can still draft the retired key's revocation |
| A retired key could spend a ticket | Only a revoked key was refused | Retired counts as revoked |
| `renew` could not be paid for | A coordinator with one top-up and 222 volunteers was asked for 895 MB from one grant, and told to ask for a top-up, which could never help | If one operation is too dear, each member gets its own |
| A revocation could be outlived unnoticed | An offline coordinator revoked a phone, and the hub renewed the group. The key stayed a member, and nobody was told. A concurrent top-up does the same under any rules | The revoker gets the alert `still_member`. The key can read until it is revoked again |
| Proofs as heads drained every group | 1,200 proofs cost a volunteer of another group 27,870 bytes in 20 writes, and would have gone on | A writer leaves out the heads that its last write had, if those were 64 or more. The same test now allows 2,400 bytes |
| A planted grant stopped a granter | One whose own grant was made in a group chose the root because of a grant that it had not accepted | Only accepted grants decide |
| A narrowed revoker always needed `partial` | Under rules 2, also for a key of a group that it follows | It is refused only if the key could write in a group that it lacks |

Options that lost:

- **To treat a doubtful seal as wanted,** and let the exact check blame it. A stranger could then bring cancelled ancestors in behind an invented catalog.
- **To revoke an unheard-of grant automatically.** A device would sign a cut that nobody had seen, and the grant may be a superior's decision.
- **To make a proof against a group's role stray in the root.** That changes the hash, and needs lists to start again after a raise `IN ROOT`. Leaving out named heads changes no rule. It is forgotten at a restart, and when a hub writes in another group.

## What held

These were run:

- A sole founder that retires itself still hands all its groups to an empty heir over a link. The guess was that it would not, since it follows no group by then.
- A retired key gets nothing new by link or by export, and is told why. A new founder's ticket works.
- A device that missed two successions, and meets only the second heir's grantee, trades everything both ways.
- A coordinator can revoke all its 110 volunteers. So can one of a database from rules 1 that has renewed 220 with one top-up, where each takes two revocations.
- The released program founded a database, whose coordinator enrolled 111 volunteers. On real processes of this build, it renewed them all after the raise, and then revoked them all.

These were only read:

- The bound of b + a / 128 on each branch. The moves tried were a past without the raise, several grants in one operation, grants made in groups, cancelled openers, and raises `IN ROOT`.
- That a replica heeds no grant from a group that it does not sync, and that a former member's limit does not move with later revocations.
- Concurrent successions. To leave fewer founders than the threshold takes three that add the same key, each drafted before its drafter co-signed another. Recording drafts has closed that.

## What is left

- **Two stolen coordinators of one group can fill every phone.** By [revocations-carry-branches](bugs/revocations-carry-branches.md), one's allowance carried in 19,000 cancelled branches of the other, of up to 5 MB each. Under rules 1 it was 4,000, of 1 MB.
  By reading, a cut or a withdrawal carries branches in too, so a cap on one revocation's parents would not do. A rule that would: an operation in the root pays a sixteenth of its grant's allowance for each parent that needs the first exemption of the parent rule.
  A coordinator could then still end grants on five branches of an equal, a superior with no allowance any number, and a thief would carry 16. That was not built, since it has an honest victim too: once five branches of an equal are in the history, each revocation of that equal's volunteers would pay, unless it named a keeper.
  [A count of named branches](named-branches.md) has since closed this, without that victim.
- **Rules 1 leaked more than they had in one case, which has since been fixed.** A coordinator who meets only other groups gets the root's new rows, and not its own group's revocation. It served those rows to the revoked phone. The released build did so too, unless it lacked the phone's grant: [shown-grant-outlasts-revocation](bugs/fixed/shown-grant-outlasts-revocation.md).
  To withhold the root until the group is synced would cut off honest volunteers whose only peer is that coordinator, and the thief's phone would itself count as a source. The guess that a renewed member has no such gap [was wrong](bugs/fixed/renewed-key-reads-by-old-grant.md).
- **The reserve does not cover every observer.** A coordinator enrolled 1,428, and its reserve revoked 938. The rest took a top-up. A reserve of a quarter would cover them, and would cost 16 of the 110 volunteers.
- **A raise `IN ROOT` makes a role dear to revoke,** by reading. Its revocations are then paid from the revoker's allowance in the root, where 1 MB pays for 60. Raise the granter's too.
- **A device whose first grant was cancelled takes the next to arrive for its first,** by reading, unless it joined by a ticket. It could not write at all otherwise.

## The arguments that no fix is possible

Eight stand, and were called stated limits, until [they became bugs again](one-list-of-bugs.md). Three do not cover their bugs, which stay open:
[hasty-liars-take-processor](bugs/hasty-liars-take-processor.md), [squatters-script-stays](bugs/fixed/squatters-script-stays.md) and the seeds of [slow-seeds](bugs/slow-seeds.md). Each file has what was tried.

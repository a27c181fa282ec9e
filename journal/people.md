# People, with no new rule

**The problem.** In a trial deployment, a person's laptop could not answer the assignment of their phone, each device was revoked by itself, and a move took three commands on three devices.

**The rule.** A person is an identity, which [heirs](heirs.md) already gave to grants. A second device is an heir whose predecessor stays a member. Nothing here changes what is valid, live or shown.
A device is a person's if it has the identity by a grant that a granter could rely on: its enrolment, or one from this device or the founders.

| question | option | verdict |
| --- | --- | --- |
| Whose devices does `revoke --person` end? | Every key with a grant that states the identity | Lost. A stolen coordinator could plant such a grant on each honest phone, and `--keep-none` of one volunteer would then cancel the whole group's work |
| | Only the grants that state the identity | Lost. The laptop would stay a member by any role that is not `REPLACEABLE` |
| | Every grant of the devices that are surely the person's | Chosen. The others are named, and the command fails |
| Is that one action? | One action with several keys | Not built. The cut's dry run, its disputes and the hand-over of values each go by one key, and would have had a second form |
| | `GET /v1/people/KEY`, and a revocation of each | Chosen. A device that cannot be revoked spares no other |
| Is a move one action? | Yes | A phone with neither grant is told that it is shut out, and one with both has not left. The grants precede the revocations, and all are saved at once |
| Does an heir keep its identity in a move? | Always | Lost. The north's thief enrols an accomplice as a southerner, and asks for it to be moved south |
| | Never, as for any further grant | Lost. Every move would split a person in two |
| | If its granter had a say in the new group too, or the identity is new there | Chosen |
| Does a ticket for a second device outlast the first device's grant? | No | The ticket may have been sent to the phone that is then stolen |

A move at first marked every name as one that the mover had not chosen, so a steward who had named Vera could no longer `top-up Vera` in a script. It now marks only the names that others chose, as a replacement does.

Among 40,000 members, on a busy machine, `invite --as` takes 0.2 s, the dry run of `revoke --person` 0.1 s, and `move` 0.7 s.

## What is left

- A person cannot link a second device by themselves, since a device grants only roles below its own.
- After a move by someone new, each device must `accept`. Otherwise a thief could move a phone under a grant that falls later, with all its work.
- A move cancels the old group's work that has not reached the mover, as any revocation does. So it [is refused](bugs/move-cancels-unsent-work.md) for a device that is not linked, unless `cancel_unsent` is given.
- A later grant to one device is not given to the others. In a new scope, a second device needs `--replaces` to keep its identity.
- The console and the volunteers' app offer none of this, and list a person once for each device.

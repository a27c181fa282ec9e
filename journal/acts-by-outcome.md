# Judging an act on members by its outcome

## The problem

Ten bugs had one cause. `revoke`, `recut`, `grant` and tickets were each guarded by tests of their flags, or of the present state, and nothing looked at what the act came to.
A recut let a thief back in, a confirmation covered work that nobody had seen, an heir got a second identity, and a void ticket came back.

## The rules

- **A guard sees the staged act,** under the lock that commits it. A recut may give its key no live grant. A confirmation covers only the bystanders that it names.
- **A device has one identity,** wherever a policy could tell.
- **A move's grant is the enrolment,** if its granter has revoked a sound grant of the same role and identity.
- **A ticket that hands on an identity is void** once the log has a revocation of that person's that its inviter did not know of.

None changes what is valid or live, so there is no new rules number. The book of tickets gains two fields, which earlier books lack and do without.

## The options

| question | option | verdict |
| --- | --- | --- |
| What does a narrow recut do with the other grants? | Refuse | Lost. The manual gives that command for a member who has moved |
| | Revoke them again, with the old cut | Chosen. The guard still refuses the case of a grant that the thief gave itself |
| Which second identities are refused? | All | Lost. An heir could be neither an observer nor a decider, and no policy can tell there |
| | Any grant to a key that some grant calls an heir | Lost. A thief could plant an identity on each phone, and so stop every promotion |
| | Those of a sound, live heir, in a role that may pass a test of `author()` | Chosen |
| How is a move known? | By the time that its operations share | Lost. The manual's `recut` after a move replaces the revocation |
| | By any grant from a granter who outranks the enrolment | Lost. A thief could grant a revoked key again, and an honest top-up would make that last |
| | By the granter's own revocation of a sound grant | Chosen. A thief who can do that could have enrolled a key there |
| How does a ticket lapse? | `revoke --person` voids this device's tickets | Lost. Another inviter's would stay |
| | By the time at which a revocation was received | Kept only for earlier builds' tickets, since a clock can be set back |
| | By any revocation that the ticket does not list | Too much: see below |

## Wrong guesses

The first rule for tickets voided a replacement at every later revocation. But the alert `disputed_cut` asks for a `recut` just after `replace`, and the manual has another group's coordinator revoke the same key.
With two devices lost in one bag, each `replace` would have voided the other's ticket. So those three kinds are excused. A replacement's own revocation is found as the first that its inviter saved after the ticket, which needs no second write of the book.
A ticket that had been voided was at first taken to have no revocation of its own. The use of one of two rival tickets then voided both. Only a ticket whose revocation has failed is now marked so.

For a suspended key, the first fix only listed the branches that stayed cancelled. A script reads no warning, so the cut is refused.

## What is left

- Granters who have not heard of each other can still give one device two identities. So can one who says so outright: with `--replaces` for a device that has a role already, or in one request.
- A `recut` of the old scope by someone other than the mover hides the move, and a renewal then needs `--role`.
- An inviter that has not heard of the revocation honours the ticket.

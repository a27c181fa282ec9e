# A device uses only the grants that it has accepted

## The problem

Anyone above a role can give a device a further grant, and work under that grant falls with its maker. Seven fixed bugs and two open ones were about which of its grants a device should use, or a renewer renew.
Each fix had added an ordering: by the grant that the key began with, by tickets, by the founders over lesser roles, by granters up the chain, and by top-ups of the first grant.
A renewal had a window of one hour in which two grants counted as fetched together, and a search for witnesses. All of it guessed at one fact that is in no operation: whether a key was stolen.

## The rule

A device accepts by itself the grant that it began with, a ticket's, the founders', any that its key has used, one from the granter of any of those, and those that it held at the upgrade.
Any other is not used, and raises an alert, until its owner runs `tidewatch accept`. A write that would need such a grant is refused with the same command.
A renewal takes the first grant to have arrived for the enrolment. If a grant that does not descend from that would lead to other roles, the renewal is refused until the role is named.

`author/accept.go` has the first rule, as one ordered list of grounds. It replaced five functions that reordered grants, and the alert `rival_top_ups`. The second rule replaced the window and the witnesses.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Should granters further up the chain count as familiar, as they did? | No | Then a stolen lead's grant is used by every volunteer below it. The price is that a lead's top-up needs one command from the owner |
| Should the first grant be recorded when it arrives? | No: it is worked out. The first to arrive counts unless a ticket's grant, or a first write that was fetched, lacks it in its past | A record needs a write to the disk inside a step. It would also record a thief's back-dated grant that a new device happens to fetch first |
| Does a grant that was held at the upgrade make its granter familiar? | No, until it is used | It may have been planted before the upgrade |
| Where do tickets' grants go? | They stay in `joined.json`, in the same format | To copy them into the journal. Owners are told to keep that file with the key, so it has to be read at each start anyway |
| Is refusing a renewal worse than renewing the lesser role? | No | An earlier attempt dropped the refusal, because a thief could then stop a top-up or a replacement. With `--role` that costs one more word, and a plain `revoke` is never stopped |

## What it gains and costs

`TestADeviceUsesNoStrangersGrantUntilItIsAccepted` and `TestAGrantThatReplacesARevokedOneMustBeAccepted` hold two cases in which the orderings used the thief's grant. The second is the swap of a grant that [authority.md](authority.md) lists as a limit.
A device with one grant that it has used does no more work for a write than before. Nothing was timed.

A promotion, a second group or a top-up from someone new now waits for the owner. Four tests and one scripted story had relied on such a grant, and each gained an acceptance.

## A wrong guess

The rule was expected to close [planted-grant-chosen](bugs/fixed/planted-grant-chosen.md). It closes the case of a stranger. A thief who has the key of the device's own granter is still believed, since that is also what every honest top-up looks like.

# Authoring leaves the ledger, and tickets leave the node

## The problem

`Ledger` had 332 methods. It judged operations, and also chose the grants, parents and cuts of new ones, with the same private fields. Nothing showed which code could change a verdict, and so needs a new rules number, and which was only an honest writer's habit.

## What was done

| step | methods on `Ledger` after it |
| --- | --- |
| Notices are deleted, and who may read moves to `access` | 286 |
| Drafting, citing, cuts, renewals, traces and receipts move to `author`. What grants have spent, and who pays, joins the `Roster` | 184 |
| The floor replaces the lists of unfetched groups | 178 |
| Trying out proposals and previews becomes the ledger's `Reviewer` | 169 |

`author` sees the ledger only as a `Desk`, and changes it only by `Desk.Stage`, which checks an operation as a peer's is checked.
`enrol` has an `Inviter` and a `Joiner`, which see the node as a `Host`.

## What stayed, and why

- **What the rules ask of a new operation** is on the `Desk`: its partition, its price, its keepers and openers, its depth. Each mirrors a check in the same package, and they must change together.
  That makes the `Desk` wider than was planned, at some fifty methods, of which many only pass on one call.
- **Which branch is the device's own** (`Own`). The ledger marks that as it appends a peer's operation, so to move it would need a call from the ledger up into `author`.
- **The review of a proposal.** It appends the proposal, compares barred sets and aborts. A view that allowed this would be the whole ledger.
- **The tests of authoring** are still in the ledger's test package, whose histories they share. `ledgertest.Replica` embeds both types.

Part of the fall is methods that only changed their receiver within the package. Those types say who may call what, but they own no state.

## What a grant costs after many others

One device made 2,000 grants, one to a request. These are the milliseconds of processor time for each, on a busy machine:

| | among the first 500 | among the last 500 |
| --- | --- | --- |
| each to another key, with its revocation | 1.0 | 1.0 |
| all to one key, each with a revocation | 7.5 | 74 |
| all to the granter's own key | 6.0 | 35 |

So the cost does not grow with the grants that a device has made to others. It grows with the grants that **one key** has had.
**Wrong guess: that `IsHeir` and `MadeGrants` are the cause.** `MadeGrants` is 6% of the profile of the last two rows, and `acceptedGrants` 9%. The rest is spread over planning, validating, settling and showing, and a revocation names each of its key's grants.
An index for those two calls would leave the growth as it is, so none was built.

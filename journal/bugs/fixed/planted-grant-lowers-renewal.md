# planted-grant-lowers-renewal: a thief's lesser grant can lower a top-up or a replacement

**Status:** fixed.

**How it showed.** The fix of the fourth case of [planted-grant-chosen](planted-grant-chosen.md) caused it. A stolen coordinator gave another coordinator a back-dated volunteer's grant. A lead who had not enrolled her, and who received both grants within an hour, renewed only the volunteer's role, with a warning.

**Cause.** The renewer took any two concurrent grants that came within an hour to be of unknown order.

**Fix.** A renewal is refused if two concurrent grants would lead to different roles, until the renewer names the role with `--role` (`author/renew.go`). The window of an hour is gone. See [accepted-grants.md](../../accepted-grants.md).

An earlier fix looked for an operation of the renewer's or of the founders' that descended from one grant and not from the other. It left the case with no such witness, and has been deleted.

**What was tried.** No choice of role is right for what is left, where no key that the renewer can trust wrote in between. A lead makes a key a coordinator, and a coordinator concurrently makes it a volunteer. If the coordinator is the thief, the renewal should be of the greater role. If the lead is, and the key is its accomplice, renewing that role makes the thief's grant outlast the thief. The bytes and their order are the same, and what the key itself has used is the accomplice's to choose.

A refusal was first built without a way to name the role: nothing is renewed while a greater and a lesser grant are concurrent and were fetched together. It has to hold whichever came first, since the thief chooses that, and it was taken out.
A thief above a device could then stop its top-up by planting a greater grant. And `replace` works out the roles before it revokes, so the thief could stop that revocation too.

The proof holds only while a grant depends on nothing but its maker's grants. A new kind, which lived only while the operation that made the original did, would be right in both histories.
It was only reasoned. It would change the operation, the order in which verdicts are revised, and what credentials and notices must show to a replica outside the group, all to save one command where no work is lost.

**Test.** `TestARenewalThatCouldMeanEitherOfTwoRolesIsRefusedUntilOneIsNamed` in internal/core/ledger/planted_test.go. `TestALaterGrantDoesNotLowerARenewal` beside it holds the cases that need no name.

**Cost.** A thief who plants a back-dated grant makes any renewer but the enroller name the role.

**Attempts to break it.** None yet.

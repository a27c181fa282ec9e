# planted-grant-lowers-renewal: a thief's lesser grant can lower a top-up or a replacement

**Status:** open.

**How it showed.** The fix of the fourth case of [planted-grant-chosen](planted-grant-chosen.md) caused it. A stolen coordinator gave another coordinator a back-dated volunteer's grant. A lead who had not enrolled her, and who received both grants within an hour, renewed only the volunteer's role, with a warning.

**Cause.** The renewer took any two concurrent grants that came within an hour to be of unknown order.

**Fix.** In part. There is no doubt if an operation of the renewer's or of the founders' descends from the enrolment and not from the lesser grant, though it is in a partition that could have named that (`witnessesOf` in ledger/renew.go). The first such operation of each of their chains is tried. It is in the history, so it outlasts a restore.

**What was tried.** No choice of role is right for what is left, where no key that the renewer can trust wrote in between. A lead makes a key a coordinator, and a coordinator concurrently makes it a volunteer. If the coordinator is the thief, the renewal should be of the greater role. If the lead is, and the key is its accomplice, renewing that role makes the thief's grant outlast the thief. The bytes and their order are the same, and what the key itself has used is the accomplice's to choose. The lesser role with a warning is the outcome that one more command mends.

A refusal was built too: nothing is renewed while a greater and a lesser grant are concurrent and were fetched together. It has to hold whichever came first, since the thief chooses that, and it was taken out.
A thief above a device could then stop its top-up by planting a greater grant, where the renewal is now right, as in `TestAWitnessInTheRootSaysNothingOfAGroup`. And `replace` works out the roles before it revokes, so the thief could stop that revocation too.
In the case of this bug the renewer would have to give the same command as now, and the device would have no allowance at all until then.

The proof holds only while a grant depends on nothing but its maker's grants. A new kind, which lived only while the operation that made the original did, would be right in both histories.
It was only reasoned. It would change the operation, the order in which verdicts are revised, and what credentials and notices must show to a replica outside the group, all to save one command where no work is lost.

**Test.** `TestBugAPlantedGrantLowersARenewal` in internal/core/ledger/bug_planted_grant_lowers_renewal_test.go is expected to fail. `TestAWitnessedEnrolmentIsRenewedInFull` in planted_test.go fails without the partial fix with 'a top-up renews "volunteer"'. `TestAWitnessInTheRootSaysNothingOfAGroup` holds its limit.

**Cost.** A renewer who writes while it holds the thief's greater grant and not yet the enrolment takes the first for the enrolment, as it already did after an hour.

**Attempts to break it.** None yet.

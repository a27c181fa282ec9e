# device-gets-two-identities: granters who are apart, or a later `--replaces`, can give a device two identities

**Status:** open.

**Found by** the work on [judging an act by its outcome](../acts-by-outcome.md), which left this case.

**How it shows.** A device is granted a role in the north in another key's place, and the same role in the south as itself. Both grants are live, so a policy that tests `author()` can take the device for two people. The guard works only if the granter already holds the first grant. Nor does it judge a later grant that names a key with `--replaces`, as an independent check found.

**Cause.** `planGrants` in internal/store/replica judges each grant against the log that the granter has, which lacks a concurrent granter's.

**What is fixed.** One request could do the same. Its grants are now checked against each other, which `TestOneRequestGivesADeviceOneIdentity` in internal/testing/acceptance/members shows.

**Why the rest is open.** A later `--replaces` is how the manual has a granter hand an identity on, or mend a wrong one, so a refusal must first learn to tell those from a slip. For granters who are apart these were reasoned about, and each does more harm.

| option | harm |
| --- | --- |
| Under a new rules number, cancel the later of two such grants | A thief could date back a grant with an identity, and so cancel any honest member's grant in another group, with all its work |
| Have an operation be invalid if its past has both grants | A liar leaves one grant out of its past, and an honest device that holds both can no longer write |
| Have the device refuse to use a grant of another identity than its own | It binds no liar, and shuts out a member who is rightly given `--replaces` in one group after working in another |

Look for a key whose live rows in `tidewatch_grants` differ in `acts_as`, and revoke the wrong grant.

**Test.** `TestBugGrantersWhoAreApartGiveADeviceTwoIdentities` and `TestBugTwoRequestsThatEachReplaceAKeyGiveADeviceTwoIdentities` in internal/testing/acceptance/members.

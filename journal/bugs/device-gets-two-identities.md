# device-gets-two-identities: granters who are apart, or one request with mixed grants, can give a device two identities

**Status:** open.

**Found by** the work on [judging an act by its outcome](../acts-by-outcome.md), which left these cases.

**How it shows.** A device is granted a role in the north in another key's place, and the same role in the south as itself. Both grants are live, so a policy that tests `author()` can take the device for two people. The guard works only if the granter already holds the first grant.

**Cause.** `planGrants` in internal/store/replica judges each grant against the log that the granter has. It does not see the request's other grants, or a concurrent granter's.

**Why it is open.** No fix has been tried. One request's grants could be checked against each other. Concurrent grants need a rule that every replica applies, and so a new rules number. Until then, look for a key whose live rows in `tidewatch_grants` differ in `acts_as`, and revoke the wrong grant.

**Test.** `TestBugOneRequestWithMixedGrantsGivesADeviceTwoIdentities` and `TestBugGrantersWhoAreApartGiveADeviceTwoIdentities` in internal/testing/acceptance/members.

# declined-list-never-widens: a device that had lost its group never heard of a later grant on the same link

**Status:** fixed.

**How it showed.** It was found by `TestRandomRunsWithGroups`, in one seed of over a thousand. A phone was granted a second group and revoked while it was offline. It
heard of that, was enrolled again elsewhere, and stayed without a group for as long as its links lasted.

**Cause.** It declined the former member's list of the group that it did not know, and asked for its own group alone. That list always ends at the revocation there, and
only a list that does not end early made it ask for everything again.

**Fix.** It also asks for everything again whenever its own grants change.

**Test.** `TestADeviceThatHasDeclinedAGroupHearsOfALaterGrant` in groups_rights_test.go. It fails without the fix with "it did not come about within 30s that the phone
follows the east".

**Cost.** None known.

**Attempts to break it.** An independent check ran the random stories of [last-revocation-unheard](last-revocation-unheard.md). In one, a declined list led to [old-loss-hides-revocation](old-loss-hides-revocation.md).

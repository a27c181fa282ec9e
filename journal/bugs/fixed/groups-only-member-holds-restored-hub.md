# groups-only-member-holds-restored-hub: one member's word that it waits held a restored hub, though every member had been heard

**Status:** fixed.

**Found by.** A reading of the roll call, for [waiting-peer-prolongs-restore](waiting-peer-prolongs-restore.md). A test with played links then showed it.

**How it showed.** A restored hub had all that every member had. The only member of one group said that it missed a peer, and the hub did not answer.

**Cause.** The fix for [waiting-member-holds-restored-founder](waiting-member-holds-restored-founder.md) ignored that word only where a working member covered the same groups.

**Fix.** Once every member has been heard, and one of them is working and misses nobody, no member's absence counts.

**Cost.** A member that was enrolled after both backups, and of which no working member has heard, is not waited for. That is [untraced-keeper-goes-unasked](untraced-keeper-goes-unasked.md).

**Test.** `TestTheWordOfAGroupsOnlyMemberThatItWaitsDoesNotHoldARestoredHub` in internal/node.

# closed-group-not-named-unsynced: once the grant that opened a group is cancelled, a hub that lacks the group does not name it as unsynced

**Status:** fixed. It is what remains of [vanished-group](vanished-group.md).

**Found by.** An independent check of the core, by reading and then on real processes.

**How it showed.** While the founder was off, a lead opened a group, and another lead's volunteer wrote there. The first lead was revoked with `keep_none`. The founder returned, and met only a phone of another group. Its answers covered `*`, lacked the live row, and named no unsynced group, against P124. A revocation there would not ask for `partial` either.

**Cause.** `Ledger.Groups` lists the groups that are open now, or of which something is held.

**What was tried before the fix.** It was made to list the scopes of cancelled grants in the root too, and the test below then passed. That was taken out: a group that a thief had invented outlasted the thief, so a founder with no other hub in reach needed `partial` for every later revocation. It also read the thief's cancelled grants at each change of authority.
To name such groups only in answers was not built. It needs a bounded list of them, which a thief can fill first. Nor can any list be whole: a cancelled opening that nothing in the root descends from is never sent by a peer outside the group, as P118 demands, so the hub may not hold it.

**Fix.** The group's name may never reach the hub, so the hub cannot list it. While a revocation stands against a grant that could open any group, a hub lists `*` in `unsynced_groups` unless it is level with another hub. The test now asks for `*` where it asked for the name.

**Test.** `TestAHubSaysThatItMayLackAGroupWhoseOpeningIsCancelled` in internal/testing/acceptance/catchup/closed_group_test.go. It failed before the fix.

**An independent try at breaking it.** The hub that lacked the group revoked its opener itself, and was killed; its answer named the group and *, and the row came later.

# pulls-tell-strangers-who-writes: a stranger could count a member's writes by what a hub pulled

**Status:** fixed.

**Found by.** An independent check of what leaves a group.

**How it showed.** A key with no grant listed a member's chain by name alone, and the hub pulled from the first entry that it lacked.

**Cause.** The reader looked entries up in the scope that the sender claimed.

**Fix.** An entry that the sender may not read counts as lacking on that link, whatever the reader holds or gets elsewhere, until the sender has brought it with a good signature. A record's far parents are looked up in the same way. [One case is left](../first-writes-show-to-other-groups.md).

**Test.** `TestHistoriesThatDifferOnlyInAHiddenGroupLookAlikeToASender` and `TestAnOutsiderStillHandsOverWhatFollowsTheHiddenOperationsThatAreHeld` in internal/sync/engine.

**Cost.** An outsider that carries others' operations sends those again, and is charged for the copies. A new member's first 4,096 entries may be pulled before its credentials have come. Links between members with the same groups do nothing more. A hub [takes a phone's writes as cheaply as before](../../the-session-token.md#one-door-and-one-exit).

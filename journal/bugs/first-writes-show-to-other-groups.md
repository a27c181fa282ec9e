# first-writes-show-to-other-groups: a member of another group can see a device's first writes arrive

**Status:** open.

**Found by.** The search for [pulls-tell-strangers-who-writes](fixed/pulls-tell-strangers-who-writes.md).

**How it showed.** A member of the north lists the first entries of a southern chain that has not begun, and answers no pull. Its credit moves as those operations reach the hub. It reads no row. A stranger or a revoked member learns nothing so.

**Cause.** A name does not say which group its chain is in. So a member's name of an unknown chain shares its fetch with the other links, and is settled by theirs.

**What was weighed.** To keep every such name apart has a hub that is filled by its phones fetch the root from each of them. To part a name once its chain is known must also hide that from the pulls under way. That is left to try.

By reading, three things also go further than the rule. A peer whose grant is awaited is taken for a reader of everything. A member can tell whether a peer holds an id, by naming it as a parent. A repair asks every member for the ids that it has lost, in whatever group.

**Test.** `TestBugAMemberOfAnotherGroupDoesNotSeeAChainBegin` in internal/sync/engine.

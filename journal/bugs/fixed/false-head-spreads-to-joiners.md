# false-head-spreads-to-joiners: one member's false id left every phone that joined through a hub unsynced, and blaming the hub

**Status:** fixed.

**Found by** an independent check with a lying peer.

**How it showed.** A member of the south stated a random id in the root, and hung up. A new phone of the north then never became `synced`.

**Cause.** A whole replica stated all its doubts, and a newcomer took them over for good.

**Fix.** A replica states only the doubts of members that are delivering, and of hubs. A newcomer's copy also ends once it has moved to another hub, and its alert no longer advises a revocation. The first reproduction also asks that the hub itself become `synced`. That part is [liar-clears-synced](../liar-clears-synced.md). See [the rule](../../synced-is-a-lease.md).

**Test.** `TestANewcomerTakesOverOnlyWhatItsHubIsBehindOn` in internal/coverage. `TestANewcomerIsNotSyncedThroughAHubThatIsBehind` in internal/testing/acceptance/catchup has the other side.

**Cost.** A newcomer is `synced` though its hub has heard of a write that only an absent phone has, as the hub's other phones are.

# synced-too-soon: a replica said `synced` for seconds after it was told of a backlog, and a newcomer for as long as its hub was fetching that

**Status:** fixed.

**Found by** a review of what `synced` rests on.

**How it showed.** A member listed operations that the replica lacked. They counted as being on their way for two to five seconds. A device that joined through the replica in that time never heard of them, and said `synced` until they came.

**Cause.** The allowance for live traffic was given to every debt, and a hub stated only the debts that had outlasted it.

**Fix.** A backlog has no allowance, and live traffic has at most three seconds, as the lease has for showing. A hub backs its statement to a newcomer only once it can account for all that it had been told of. See [the rule and its cost](../../no-allowance-for-a-backlog.md).

The [three stories of 400](../../what-a-list-owes.md#a-search) were those of a search that was not kept, so they could not be played again. The limits of [a short name](../../what-a-list-owes.md#what-a-short-name-cannot-do) are as they were.

**Tests.** `TestAReplicaIsNotSyncedOnceAMemberHasToldOfABacklog` and `TestPayingOneDebtGivesTheNextNoMoreTime` in internal/node, `TestAListIsOutpacedOnlyByMoreThanItsTrafficExplains` in internal/sync/engine, and `TestANewcomerIsNotSyncedThroughAHubWhoseBacklogIsNotYetOverdue` in internal/testing/acceptance/catchup.

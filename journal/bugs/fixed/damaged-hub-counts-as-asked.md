# damaged-hub-counts-as-asked: a restored phone took a hub for asked that had lost work in the phone's group

**Status:** fixed.

**Found by** an independent check of restores.

**How it showed.** Damage took the phone's write from the hub, and the neighbour that had it was off. The restored phone answered without the write, and forked its key.

**Cause.** Only a peer's wait in the root put off its being asked. A hub does not wait for a loss in a group.

**Fix.** A peer that states a loss in a followed group is asked only once that is back, or every reader of the group has been heard.

**Test.** `TestACopyDoesNotGoByAKeeperThatHasLostItsWrite` in internal/testing/acceptance/catchup.

**Cost.** A past peer's lasting loss holds a restore until the owner accepts it.

# incomplete-hub-says-synced: a hub that had lost a group's write said that it was synced

**Status:** fixed.

**Found by.** An independent check of damaged logs, on real processes.

**How it showed.** One bad bit took a member's write from a hub. The hub raised `incomplete` and named the group as unsynced, but its status and answers said `"synced": true` (P164).

**Cause.** A hub is not held to groups whose members are away. That also excused a group with a known loss.

**What was tried.** To clear a hub's `synced` in `coverage` while the floor has a sure lack. That ends the bug, but tests in acceptance/catchup wait for such a hub to be synced. Left to try: the same, with those tests waiting for the root's `synced`.

**Fix.** That. See [one meaning of synced](../../one-meaning-of-synced.md).

**Test.** `TestAHubThatKnowsOfALossInOneGroupIsNotSynced` in internal/testing/acceptance/catchup.

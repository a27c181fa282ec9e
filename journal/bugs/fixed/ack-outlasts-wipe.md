# ack-outlasts-wipe: a writer went on counting the acknowledgement of a peer that had been wiped

**Status:** fixed.

**Found by** an independent check of `wipe`.

**How it showed.** The only other holder of a write was wiped on the writer's own word. The writer's status still had `unacknowledged: 0`.

**Cause.** A wipe never took its acknowledgements back, and `Dropped` cannot name the root.

**Fix.** A device that may be wiped says farewell to its linked members before it stops: a `Confirm` for the root with no headers, which nothing sent before. They forget its acknowledgements, and its word that it keeps their values. The first reproduction now needs `--to` with the writer's key, since a member that nobody has named confirms nothing. See [the rule](../../what-a-wipe-lists.md).

**Test.** `TestAWipeTakesOnlyANamedMembersWordAndTakesBackItsOwn` in internal/testing/acceptance/values. It is the same case with the writer named.

**Cost.** Up to a second. A peer that is not linked then, or that runs an earlier build, is not told, but a trusted keeper has its writes.

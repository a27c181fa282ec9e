# leaving-hub-acknowledges-and-deletes: a hub acknowledged a write during its wipe, and deleted that write

**Status:** fixed.

**Found by** an independent check of the fixes to `wipe`.

**How it showed.** A hub's keeper confirmed the log and left. While the wipe waited for a sleeping phone, another phone synced a write to the hub and left too. The wipe exited with 0, no peer had the write, and its author counted nothing as unacknowledged.

**Cause.** The wipe listed the ends of the log once. It left later operations to [the farewell](ack-outlasts-wipe.md), which reaches only the peers that are linked at the end.

**Fix.** Under the save lock that stops the node, the wipe lists the ends again, and has a trusted keeper confirm the new ones or refuses. The log cannot grow under that lock, so one round is enough in a busy network. Refusing whenever the log had grown would never let a busy hub go.

**Test.** `TestAWipeKeepsAWriteThatCameAfterItsKeeperHadConfirmed` in internal/testing/acceptance/values.

**Cost.** The device saves nothing during that round. The round takes a question for each group that has grown, and a question that no keeper confirms ends the wipe after five seconds.

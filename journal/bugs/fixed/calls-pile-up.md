# calls-pile-up: while a step was slow, every short call of a stranger's left its frames in memory

**Status:** fixed.

**How it showed.** With the step's lock held, 64 strangers each called, sent 8 KiB and hung up. All that they had sent was still queued, and nothing bounded their number. By reading, the 16 KiB that a new link reads for free are some 400 KB of queue if they come as frames of one byte.

**Cause.** The node's inbox was bounded for each link, and the links only by their slots. A slot is free again once its link is closed, but the inbox is emptied only by a step. The fix of [read-debt](read-debt.md) did not reach this.

**Fix.** Once `InboxCalls` calls have come since the last step, a further one waits in the lobby for the next (`inbox.awaitTurn` in internal/node). The lobby is bounded, and shared by network.

**Test.** `TestCallsDoNotPileUpBehindASlowStep` in internal/node/inbox_test.go. It fails without the fix with "the inbox holds what 64 strangers have left".

**Cost.** In a burst of over 32 calls, members' too, the later ones wait for one step. If that takes 10 seconds they must call again.

**Attempts to break it.** An independent check ran its test again, and read how it meets the larger lobby and the challenge. A call that has had its turn keeps its place in the lobby until it is a link, so at most 32 calls and one lobby's worth come between two steps.

# failed-void-shows-void: after a void had failed on a full disk, the list said `void`, and the ticket worked again after a restart

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** `tickets void` failed, and `tickets` said `void`. After a restart a stranger joined with the ticket.

**Cause.** The book changed its entry before the save, and did not take that back.

**Fix.** It takes it back, so the list shows what a restart would find.

**Test.** `TestATicketIsNotListedAsVoidUntilThatIsSaved` in internal/node/invite, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check failed the fsync, and then the rename, of two voids, repeated one, and killed the replica. The list was the same before and after, and only the ticket that it showed as open let anyone join.

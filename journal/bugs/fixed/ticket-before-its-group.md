# ticket-before-its-group: a restored inviter let a ticket work twice while its group was not synced

**Status:** fixed.

**How it showed.** It was suspected from reading, and then reproduced. A coordinator of the north was restored from a backup, and reached only a volunteer of the south. A
second device got in with a ticket for one.

**Cause.** A ticket from before the start was honoured once the replica had caught up with any member. That member had only the root, and the grant that had used the
ticket was in the north.

**Fix.** The group in which the grant would be must have been synced in this run too. A hub is held to that only if its folder is known to be a copy, since some of its
groups may always be away.

**Test.** `TestATicketIsNotHonouredUntilItsGroupHasBeenSynced` in catchup_test.go. It fails without the fix with "with only the root synced, a second device was told:
<nil>".

**Cost.** Availability: an inviter that has started again, and has met nobody who carries its group, answers old tickets with `catching_up`. New tickets work.

**Attempts to break it.** An independent check ran the same restore with an inviter that follows every group, and the ticket worked twice: [hub-ticket-works-twice](hub-ticket-works-twice.md). A hub is now held to its groups like any other inviter.

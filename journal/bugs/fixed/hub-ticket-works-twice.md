# hub-ticket-works-twice: a restored inviter that follows every group let a ticket work twice

**Status:** fixed.

**How it showed.** A lead's folder was restored without being known for a copy, as a snapshot of a disk is. It reached only a volunteer of the south, and a second device got in with a ticket for one in the north.

**Cause.** The fix of [ticket-before-its-group](ticket-before-its-group.md) exempted such a replica.

**Fix.** The exemption is gone.

**Test.** `TestAHubDoesNotHonourATicketUntilItsGroupHasBeenSynced` in catchup_test.go. It fails without the fix with "a second device was told: <nil>".

**Cost.** Availability: a hub that knows of peers, has started again, and has met nobody who carries a group, answers that group's old tickets with `catching_up`. New tickets work.

**Attempts to break it.** An independent check only read it, and ran its test twice. A replica that knows of no peer is still exempt, as docs/operating.md says.

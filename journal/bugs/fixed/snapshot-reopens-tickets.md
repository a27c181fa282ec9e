# snapshot-reopens-tickets: a disk that had proved old honoured a used ticket again

**Status:** fixed.

**Found by.** An independent reading of the documents' history.

**How it showed.** A ticket was used after a snapshot, by a device that then went away. The restored inviter learnt from another peer that it was old, caught up, and let a second device in.

**Cause.** Tickets were voided only for a copy that was detected at the start.

**Fix.** A folder that proves old in a run voids the tickets that it began with. `serve --restored` does so from the start.

**Test.** `TestADiskThatProvesOldVoidsItsTickets` in internal/testing/acceptance/catchup fails without the fix.

**Cost.** New tickets have to be issued.

Until something shows the disk to be old, this is [rollback-unnoticed](rollback-unnoticed.md).

**An independent try at breaking it.** An ext4 image put back after a two-use ticket's last use, and shown old by an import, by the sync command, just before a kill, or after a new ticket and a kill; a third device was refused in all four.

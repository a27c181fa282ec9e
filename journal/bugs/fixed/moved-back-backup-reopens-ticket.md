# moved-back-backup-reopens-ticket: a backup by hard links that is moved back into the folder after a kill lets a second device in on a used ticket

**Status:** fixed.

**Found by.** The author of the fix of [linked-backup-reopens-ticket](linked-backup-reopens-ticket.md), by reasoning. An independent check then showed it on real processes, three times of three. It is what remains of that bug, and that fix did not cause it.

**How it showed.** An inviter with an open ticket for one device was backed up with `cp -al`. It dropped a group, a device joined, and the inviter was killed. The folder was emptied, and the backup's files were moved into it.
The inviter caught up with two members who lacked the new grant, and let a second device in, which breaks P96. If it is stopped and not killed, the ticket is void.

**Cause.** The mark in internal/cli/client/tickets.go is renewed at a start and at a clean stop, and not when a ticket is used. So after a kill it still fits the old file of the tickets, which the backup has kept, and the folder is the same one. The drop gave the log a new file, so the backup's log lacks the grant.

**Fix.** The book of tickets empties the mark in place, durably, before each save (`emptyMark` in internal/node/invite/book.go). A backup that shares the mark loses it too, and so voids its tickets when it is put back.

**Test.** `TestABackupThatIsMovedIntoTheFolderReopensNoUsedTicket` in internal/cli/chmod_linux_test.go fails without the fix with "the used ticket is open again".

**Cost.** One more fsync for each ticket that is issued, used or voided.

**Attempts to break it.** An independent check ran the first case again on real processes, and also with a start and a clean stop after the kill. The ticket let no second device in. An unused ticket outlasted a use followed by a kill, and one followed by a stop and a `chmod`.

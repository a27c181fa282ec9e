# linked-backup-reopens-ticket: a restored backup by hard links can let a second device in on a used ticket

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [chmod-voids-open-tickets](chmod-voids-open-tickets.md), which caused it, on real processes. That fix had noted the gap as a cost.

**How it showed.** An inviter with an open ticket for one device was backed up with `cp -al`. It dropped a group, a device joined, and the backup was renamed back. The inviter knew that it was a copy, caught up with two members who lacked the new grant, and let a second device in. After `cp -a` the ticket is void.

**Cause.** The backup keeps the very file of the tickets, so `HasLatestTickets` in internal/cli/client/tickets.go found that the mark fitted. The shared log shows the use only until it gets a new file, as it does in a drop. A ticket that was voided after such a backup comes back too, with no drop, which P96 allows.

**Fix.** The mark also has the inode and birth of the folder, which such a backup does not share. And it is written in place, so a backup that shares it does not keep one that fits its old tickets.

**Test.** `TestARestoredBackupByHardLinksReopensNoUsedTicket` in internal/cli/chmod_linux_test.go fails without the fix with "the used ticket is open again". `TestABackupByHardLinksKeepsNoMarkOfItsOldTickets` in internal/cli/client holds the second half.

**Cost.** None. One restore was still not noticed: the log got a new file after the backup, the run in which the ticket was used was killed, and before any other run the backup's files are moved or linked into the original folder.

**Attempts to break it.** An independent check reran the first case on real processes, and the ticket was void. The restore under Cost does reopen it: [moved-back-backup-reopens-ticket](moved-back-backup-reopens-ticket.md).

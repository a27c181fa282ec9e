# linked-backup-reopens-ticket: a restored backup by hard links can let a second device in on a used ticket

**Status:** open.

**Found by.** A tester who attacked the fix of [chmod-voids-open-tickets](chmod-voids-open-tickets.md), which caused it, on real processes. That fix had noted the gap as a cost.

**How it showed.** An inviter with an open ticket for one device was backed up with `cp -al`. It dropped a group, a device joined, and the backup was renamed back. The inviter knew that it was a copy, caught up with two members who lacked the new grant, and let a second device in. After `cp -a` the ticket is void.

**Cause.** The backup keeps the very file of the tickets, so `HasLatestTickets` in internal/cli/client/tickets.go finds that the mark fits. The shared log shows the use only until it gets a new file, as it does in a drop. A ticket that was voided after such a backup comes back too, with no drop, which P96 allows.

**What was tried.** Nothing has been built. The mark could also have the inode and birth of the folder itself, which such a backup does not share.

**Test.** `TestBugARestoredBackupByHardLinksReopensAUsedTicket` in internal/cli/bug_linked_backup_reopens_ticket_linux_test.go is expected to fail, with "the used ticket is open again".

# chmod-voids-open-tickets: `chmod -R` on an inviter's folder voided its open tickets for good

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [restored-inviter-reuses-ticket](restored-inviter-reuses-ticket.md), which caused it, on real processes.

**How it showed.** An inviter with a ticket for 100 devices was stopped, and `chmod -R`, `chown -R` or `cp -al` was run on its folder. It then refused the ticket as void.

**Cause.** A copy is known by the time of last change of a stamp, which those commands set too. That false sign used to cost only a wait for peers.

**Fix.** The tickets have a sign of their own. `invites.json` is replaced by a new file before each use, so the folder's mark now records that file's inode, time of birth and contents. A restore that takes back a use brings back a mark of a file that is gone. If the mark still fits, the tickets stay open.

**Test.** `TestOnlyARestoreVoidsTheOpenTickets` in internal/cli/chmod_linux_test.go fails without the fix with "the ticket is not open". It also holds that a restore in place voids them.

**Cost.** Folder: `origin-tickets`. Go: `Options.HasLatestTickets`. The false sign still voids the tickets off Linux, on a file system with no times of birth, and if they had changed in a run that was killed.

**Attempts to break it.** An independent check ran `chmod -R`, and restored backups by hard links, in place and by renaming. The ticket outlasted the first, and a use outlasted the others, unless a group had been dropped: [linked-backup-reopens-ticket](linked-backup-reopens-ticket.md).

# restored-inviter-reuses-ticket: an inviter that knew itself for a copy let a second device in by a used ticket

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A folder was copied while a ticket was open, one device joined, and the copy was put back. It logged that it was a copy, and let in a second device by the same ticket. So it did if it had a peer that lacked the first grant. A restore is promised never to bring back a use (P96).

**Cause.** The inviter looked for the use in the history, and took its absence for proof once it was alone or had caught up with anybody. But the grant may be only with the device that joined, of which the copy has never heard.

**Fix.** A folder that starts as a known copy marks its tickets in `invites.json`. A marked ticket makes no grant, and is listed as void. A device whose grant the history shows may still repeat its join. A rollback that leaves no sign, such as that of a whole disk, still depends on the history, since the inviter sees just what it would see after a restart.

**Test.** `TestAKnownCopyLetsInNobodyByATicketThatItHasInherited` in invite_test.go. Without the fix it fails with "a second device: <nil>". `TestAKnownCopyHonoursARepeatedJoinAndNewTickets` holds what must still work.

**Cost.** Moving an inviter's folder to another disk or machine voids its open tickets too, as well as any that it issues before it has first caught up or served there.

**Attempts to break it.** An independent check looked for false copies on real processes. A restart, a kill and a renamed folder kept the tickets. But `chmod -R`, `chown -R` or a backup by hard links makes a stopped folder count as a copy, and since this fix that voids its open tickets.

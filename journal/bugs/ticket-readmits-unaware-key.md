# ticket-readmits-unaware-key: another group's ticket lets a revoked key back in, if its device has not heard of the revocation

**Status:** open. It is what the fix of [ticket-readmits-key-revoked-elsewhere](ticket-readmits-key-revoked-elsewhere.md) leaves.

**Found by.** The author of that fix, with a test.

**How it showed.** A volunteer of the south was revoked while offline. Her device then spent a ticket of the north's coordinator, who was in sync.

**Cause.** The inviter has only a notice, whose hashes it can match to a key only if it is shown the grant. A request to enrol shows none.

**What was tried.** Only reasoned. The request could carry the joiner's credentials, for the inviter to set against its notices. That changes the protocol, and shows them to an inviter whom the joiner may not know as a member.

**Test.** `TestBugATicketReadmitsAKeyThatHasNotHeardOfItsRevocation` in bug_ticket_readmits_unaware_key_test.go is expected to fail.

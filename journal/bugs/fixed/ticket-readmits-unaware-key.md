# ticket-readmits-unaware-key: another group's ticket lets a revoked key back in, if its device has not heard of the revocation

**Status:** fixed.

**Found by.** The author of the fix of [ticket-readmits-key-revoked-elsewhere](ticket-readmits-key-revoked-elsewhere.md), with a test.

**How it showed.** A volunteer of the south was revoked while offline. Her device then spent a ticket of the north's coordinator, who was in sync.

**Cause.** The inviter has only a notice, whose hashes it can match to a key only if it is shown the grant. A request to enrol shows none.

**Fix.** The request has a claim to each grant that the device takes for live (ledger/claims.go). The inviter refuses if standing notices end them all, and its own log does not show a member. The ticket stays good.
A claim is two hashes, which tell someone who has not read the database nothing. It needs no proof, since a liar could as well spend the ticket with a new key.
A folder that holds none of its grants has nothing to claim: that is [ticket-readmits-bare-key](ticket-readmits-bare-key.md).

**Test.** `TestATicketDoesNotReadmitAKeyThatHasNotHeardOfItsRevocation` in invite_test.go fails without the fix, since the join succeeds. `TestATicketAdmitsAKeyWhoseRevocationDoesNotEndItsMembership` has the other side.

**Cost.** The request to enrol has changed. A key is refused after its revocation is withdrawn, until the inviter has the notice of that, and after a new grant elsewhere, until its own device has that.

**Attempts to break it.** An independent check tried twelve cases on real processes, among them a withdrawal, a top-up, grants in two groups, a restarted inviter, a repeated join, and a revoker who had fallen or retired. Each was refused or admitted as it should be.

# rules-1-ticket-readmits: under rules 1, another group's ticket admits a revoked key

**Status:** open.

**Found by.** [An independent check of membership](../membership-checked.md).

**How it showed.** A key that was revoked in the south spent a ticket of the north's coordinator.

**Cause.** The inviter cannot see the other group's revocation, so the key looks new. A new key with that ticket would be admitted too.

**Fix.** None is possible for a revocation that was made under rules 1. Raising the rules and renewing the group ends it for later revocations.

**Proof.** The grant and its revocation are both in the south, which the north's inviter may not read. So the inviter holds the same operations whether the key was revoked there or is new, and the thief says what a new device would.
A new device must be admitted, even with no hub in reach. [ticket-readmits-unused-key](fixed/ticket-readmits-unused-key.md) has the designs that were tried.

**After [the standard raise](../standard-raise.md).** No build makes such a grant any more, but one that is not renewed is still revoked in its group alone.
Left to try: a revoker who can write in the root first renews the grant there, and revokes both in one save. That would narrow the bug to what the first release has revoked.
It was not built. The revoked key would get a grant in the root that it could show to those who lack the second operation, the revoker's reserve does not cover that grant, and a proposal cannot hold both.

**Test.** `TestBugUnderRules1AnotherGroupsInviterKnowsOfARevokedKey`, in internal/access.

**Cost.** None.

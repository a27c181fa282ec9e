# rules-1-ticket-readmits: under rules 1, another group's ticket admits a revoked key

**Status:** open.

**Found by.** [An independent check of membership](../membership-checked.md).

**How it showed.** A key that was revoked in the south spent a ticket of the north's coordinator.

**Cause.** The inviter cannot see the other group's revocation, so the key looks new. A new key with that ticket would be admitted too.

**Fix.** None under rules 1, which are frozen. [ticket-readmits-unused-key](ticket-readmits-unused-key.md) has the designs that were tried, and why none can work. Raising the rules and renewing the group ends it for later revocations.

**Test.** `TestBugUnderRules1AnotherGroupsInviterKnowsOfARevokedKey`, in internal/access.

**Cost.** None.

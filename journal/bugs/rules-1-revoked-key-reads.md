# rules-1-revoked-key-reads: under rules 1, a follower that has missed a revocation in its group serves the root to the revoked key

**Status:** open.

**Found by.** [An independent check of membership](../membership-checked.md).

**How it showed.** A coordinator who hears only from other groups gives a revoked phone the root's new rows.

**Cause.** The revocation is in the group, and nothing in the root tells of it. The coordinator holds the same operations whether or not the phone was revoked.

**Fix.** None under rules 1, which are frozen. [shown-grant-outlasts-revocation](shown-grant-outlasts-revocation.md) has the designs that were tried, and why none can work. Raising the rules and renewing the group ends it for later revocations.

**Test.** `TestBugUnderRules1AFollowerThatHearsOnlyTheRootShutsOutARevokedKey`, in internal/access.

**Cost.** None.

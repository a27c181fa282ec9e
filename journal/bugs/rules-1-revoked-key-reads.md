# rules-1-revoked-key-reads: under rules 1, a follower that has missed a revocation in its group serves the root to the revoked key

**Status:** open.

**Found by.** [An independent check of membership](../membership-checked.md).

**How it showed.** A coordinator who hears only from other groups gives a revoked phone the root's new rows.

**Cause.** The revocation is in the group, and nothing in the root tells of it. The coordinator holds the same operations whether or not the phone was revoked.

**Fix.** None is possible for a revocation that was made under rules 1. Raising the rules and renewing the group ends it for later revocations.

**Proof.** In one history the phone has been revoked in the group, by a device that the coordinator cannot reach. In the other it is an honest member. The coordinator holds the same operations in both, and the phone says the same.
In the second the two are honest and linked, so the phone must have the root within 30 s. So it gets the root in the first too. Waiting for a hub breaks that promise for every group that is out of a hub's reach. No later rule helps, since the revoker may run the first release, and write nothing in the root.
[shown-grant-outlasts-revocation](fixed/shown-grant-outlasts-revocation.md) has the designs that were tried. A renewal that has not heard of such a revocation lets the key back in for the same reason: no verdict in the root may depend on a group.

**After [the standard raise](../standard-raise.md).** No build makes such a grant any more, but one that is not renewed is still revoked in its group alone.
Left to try: a revoker who can write in the root first renews the grant there, and revokes both in one save. That would narrow the bug to what the first release has revoked.
It was not built. The revoked key would get a grant in the root that it could show to those who lack the second operation, the revoker's reserve does not cover that grant, and a proposal cannot hold both.

**Test.** `TestBugUnderRules1AFollowerThatHearsOnlyTheRootShutsOutARevokedKey`, in internal/access.

**Cost.** None.

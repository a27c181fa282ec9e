# concurrent-grant-readmits: a top-up or a renewal that had not heard of a revocation keeps the key a member

**Status:** open.

**Found by.** [An independent check of membership](../membership-checked.md).

**How it showed.** A coordinator revoked a phone while a hub renewed its group. The key stayed a member. The revoker gets the alert `still_member`, and must revoke it again.

**Cause.** A revocation names grants, and cannot name one that it has not seen.

**Fix.** None. Three cures were weighed, and none was built:

- **The revoker's device revokes again by itself.** It works only while that device is online. It would sign what nobody has seen, end a promotion that was meant, and leave a second revocation to withdraw.
- **Peers refuse to serve such a key.** Its writes would still be live, and every link would need a search of the past.
- **A revocation also ends the concurrent grants of the same key, role and scope.** This is the cure. It changes what is live, and so needs rules 3.

**Test.** `TestBugATopUpThatHadNotHeardOfARevocationLetsNobodyBackIn`, in internal/core/ledger.

**Cost.** None.

# old-top-up-readmits: a top-up that one of the first two releases signed can keep a revoked key a member

**Status:** open.

**Found by.** [An independent check of membership](../membership-checked.md).

**How it showed.** A superior on 4376b9f1 or d1b82ab3 tops a key up while another revokes it. The key stays a member. The revoker gets the alert `still_member`, and has to revoke the key again.

**Cause.** Under rules 1 and 2 a top-up names no base, so the revocation does not reach it. Later top-ups [are fixed](fixed/concurrent-grant-readmits.md).

**What was tried.** That page's argument was read again, and stands. A stored operation keeps its verdict, and by those rules the top-up is live. If peers refused to serve such a key, its writes would still be live.
A second revocation that the revoker's device signed by itself could end a deliberate readmission, which under those rules is the same bytes from a granter who had not heard.

**Test.** `TestBugATopUpThatAnEarlyReleaseSignedKeepsARevokedKeyIn` in internal/core/ledger is expected to fail.

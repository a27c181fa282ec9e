# expired-replacement-strands-rows: a device that was revoked already could not be replaced

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** `replace` was run at a theft, and the new phone came over an hour later. The ticket had expired, a second `replace` was refused, and a fresh ticket hands no rows over. `revoke` now and `replace` later did the same.

**Cause.** A replacement took its roles from the key's live grants.

**Fix.** If the key has none, it takes the one role that the key has ever held. Of several, one may be a thief's or have been taken away long before, so the replacer must name it. A key whose successor has joined here is still refused.

**Test.** `TestADeviceThatIsRevokedAlreadyCanStillBeReplaced` and the test after it, in internal/testing/acceptance/members.

**Cost.** The key gets a second revocation, which can only tighten the cut.

**An independent try at breaking it.** A revocation, a replacement and then a wider cut, and two open tickets; the cut moved, and the rows stayed with the first to join. A row that a later cut revives stays with the revoked key.

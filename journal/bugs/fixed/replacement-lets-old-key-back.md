# replacement-lets-old-key-back: a replacement ticket let the revoked key back in

**Status:** fixed.

**How it showed.** After `replace`, the owner joined from the same folder. The copied key got its roles again, and the thief wrote on.

**Cause.** Nothing refused a revoked key.

**Fix.** No ticket lets in the key that it replaces, or any key that has been revoked and is no member. The refusal comes before a place is bound, and says to use a new folder. A device that only repeats its join still gets its first answer.

**Test.** `TestNoTicketLetsARevokedKeyBackIn` in renew_test.go. It fails without the fix with "joining with the revoked key gives the error <nil>". The first reproduction now passes.

**Cost.** The enrolment protocol has a new refusal, `revoked`. Someone who left and comes back needs a new folder, or a grant to the key.

**Attempts to break it.** An independent check only read it. A coordinator of any group can plant a grant on a key that is no member and revoke it, so that tickets refuse that key. The refusal says to use a new folder, which works, so this was left.

A second independent check had an accomplice in another group make the revoked key a member again. The replacement ticket still refused it. An ordinary invitation let it in, as it does any member.

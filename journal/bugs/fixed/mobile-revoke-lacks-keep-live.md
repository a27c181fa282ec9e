# mobile-revoke-lacks-keep-live: the mobile package's refusal of a revocation asked for an option that its method lacked

**Status:** fixed.

**Found by.** An independent check that attacked the second fixes to revocations.

**How it showed.** `Revoke` with no time was refused for a key with cancelled work, and told the caller to give `keep_live`. Only `Call` could.

**Cause.** The fix of [default-cut-carries-cancelled-work](default-cut-carries-cancelled-work.md) did not reach the mobile package.

**Fix.** `RevokeKeepingLive` gives that cut, and the comment on `Revoke` names both ways on.

**Test.** `TestARefusedRevocationCanLeaveOutCancelledWork` in mobile/mobile_test.go is refused, takes that way, and withdraws the first revocation. Without the fix it does not compile.

**Cost.** There is a new method. Like `Revoke`, it returns no warning.

**Attempts to break it.** An independent check revoked a live key, a revoked one, and one in part. It held. Cancelled work was not tried.

# old-lifting-unheard: after 256 later withdrawals, a device does not hear that its revocation is in force again

**Status:** fixed.

**How it showed.** A lead withdrew a coordinator's revocation, made 256 more withdrawals, and was revoked. The coordinator may then read only up to its own revocation, which it
has seen lifted. So it is refused and is not synced, but goes on taking writes that are cancelled everywhere else.

**Cause.** [revived-revocation-unheard](revived-revocation-unheard.md) looks only at the latest 256 withdrawals, and the latest 256 revocations that do not stand.

**Fix.** The list is gone. Revocations are indexed by the operation that made the grants which they name, and withdrawals by their revocation (`ledger/barriers.go`). A question about a key reads only the barriers that concern its grant, its revokers' grants and so on upwards. Those about other keys count for nothing.

**Test.** `TestALiftingIsRememberedAfterManyWithdrawals` in internal/core/ledger/ended_test.go is the first reproduction. It fails without the fix with "the coordinator may read up to 5".

**Cost.** The first question after a start reads every revocation and withdrawal, and the index has a few bytes for each, cancelled or not. The work of one question is bounded: see [barriers-are-quadratic](barriers-are-quadratic.md).

**Attempts to break it.** An independent check took it out, and saw the test fail as quoted. Thousands of cancelled barriers about one puppet made each question quadratic, which is fixed as [barriers-are-quadratic](barriers-are-quadratic.md).
